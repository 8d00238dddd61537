# C3414. `rankfs limit --job` does not bind a task of an array by its own number

State: open

**Found by** a model that reviewed `425f5d2b`.

**How it showed.** `rankfs limit --job 4714 2` was accepted. A task with `SLURM_JOB_ID=4714` and `SLURM_ARRAY_JOB_ID=4711` then made 81 directories a second.

**Cause,** by reading. A process has one job's name, from the first variable that is set, and the array's comes first (`proto/src/load.rs`). The command cannot know that 4714 will never be seen.

**A mend to try.** Send both names, and apply the lower limit. That changes a message. None has been built.

**Test.** `a_limit_binds_a_task_of_an_array_by_its_own_number` is expected to fail.
