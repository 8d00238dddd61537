# A3117. A job that is being looked at exits ahead of its stores

State: mended

**Found by.** A tester (a model), with a monitor that reads `/proc/PID/smaps_rollup`.

**How it showed.** A job mapped a file, closed the descriptor, stored and exited. `done` was made, or its lock passed on, and another node read the old bytes.

**Cause.** The mount counted on an exit waiting for its mappings' write-backs. But a reader of `/proc` holds the address space, and then ends the mappings itself, later.

**Mend.** An opener that closes such a file counts as its writer until the release, so its script's later steps have it written back ([A3051](bug-A3051-done-comes-before-a-killed-steps-output.md)). An unlock by a process that has ended writes back every file that it may have inherited.

**Test.** `done_comes_after_the_stores_of_a_job_that_was_watched` and `a_watched_workers_lock_passes_its_stores_on`, which failed before. A process that shares the address space stands in for the monitor. The first mend noted only files that had pages at the `close`, and missed the tester's job, which closes first.

**What is left.** Only a step on the job's own node waits. See [A3118](bug-A3118-a-killed-jobs-stores-land-on-its-reruns.md).
