# A1102. After a full store, a job that has gone overwrites its rerun's synced output

State: mended

**Found by.** A model that recorded calls under faults, on real processes: `record/held-bytes-of-a-gone-job-cover-its-rerun.py`.

**How it showed.** A job wrote to a file that its parent had open too. Its `fsync` gave ENOSPC, and it exited or was killed. Its rerun on another node wrote and synced. The first run's bytes then landed on top.

**Cause.** Bytes went beneath later changes only if their writer called `close`, was killed inside one of the close's two flushes, or was the last to have the opening. An exit that gave up, since its process had had the error, did not count. Nor did a kill between the two flushes.

**Mend.** Every close that ends with its process's bytes still held makes those late, as does one that is dropped at any point (`File::close_by`, `IfHeld::Exit`).
No byte is dropped for that. They still land wherever nobody has written since, and every `fsync` and `sync` still answers for them. An exit makes late only bytes whose writer has had the error, so no living writer's exit or unlock waits less than before.
A mapping's write-back used to wait through the same call. Its writers stay, so it now has a call of its own that makes nothing late.

**Cost.** None.

**Test.** `held_bytes_of_a_job_that_has_exited_go_beneath_its_rerun_and_are_otherwise_kept` and `what_a_parent_writes_after_its_childs_exit_goes_on_top` in the simulator, and the case `held_bytes_of_a_gone_job_go_beneath_its_rerun`.
