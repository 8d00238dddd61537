# A3062. A step that waits for a killed one holds up strangers behind the kernel's locks

State: open

**Found by.** A tester (a model), in the mend of [A3051](bug-A3051-done-comes-before-a-killed-steps-output.md), which causes it.

**How it shows.** A killed step's rank is down, and its script renames between two folders of a healthy rank. Every other rename between folders on that mount waits for the takeover too. Any other step holds up its own directory.

**Cause.** The step waits for the killed one's commit inside its request, while the kernel holds its locks. Nothing is lost or wrong, so the mend stays: the bug before it lost outputs.

**Untried.** Waiting in the path walk, before the kernel has taken those locks, as limits on rates do (`mount/src/rate_limits.rs`).

**Test.** `a_rename_that_follows_a_killed_step_holds_up_no_stranger` is expected to fail.
