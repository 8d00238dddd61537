# A3440. A killed task holds up the tasks that run beside it

State: open

**Found by** a tester, which is a model, in the mend of [A3051](bug-A3051-done-comes-before-a-killed-steps-output.md), which causes it.

**How it showed.** Under `xargs -P`, one task was killed while its output's rank was paused. Another, which was running already and used only a healthy rank, waited for the whole pause of 9 s. On `425f5d2b` it took 0.02 s. That breaks promises 17 and 32. By the same code, held bytes would give it ENOSPC or EIO, which was not run.

**Cause,** by reading. All processes of one group count as one script (`mount/src/live/leavers.rs`), even those that are older than the kill.

**A mend to try.** Spare a caller that was running before the kill and is no ancestor of the killed one. It was found too late to be built.

**Test.** `a_task_that_runs_beside_a_killed_one_does_not_wait_for_it` is expected to fail.
