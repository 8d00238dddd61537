# A3050. A job that exits with 0 beside a thread in `close` leaves its output short

State: mended

**Found by.** A tester (a model), in a record of clients' calls under load, and then with no fault at all: 24 of 60 jobs on RADOS.

**How it showed.** One thread was in `close` when another called `exit`. If the commit took over 0.2 s, the job went at once, `done` was made, and another node read a short output. With a thread in `fsync`, the job's writes were treated as a killed job's.

**Cause.** Linux ends a program's other threads with a SIGKILL of their own, at `exit` and at `execve`. The mount took any pending SIGKILL for the job's death, and dropped the flush. The descriptor had left the table, so no other flush came.

**Mend.** `Fate` in `callers/src/states.rs` tells a thread that *is cut short* from one whose process *is killed*, by the status of the process. Writes, closes, syncs and locks are dropped only for the second. Other calls are dropped for both, or an exit would wait for a `stat` on a rank that is down, and Linux lets nobody kill a process that is exiting.
A look that fails for lack of descriptors is made again. Each use of "dying" was gone through: letting a caller go, whether an error is heard, the rest of an append, and a waiting `umount`.
At first a write, a sync or a lock was also kept while it only waited for its job's lock on a directory, so an exit could wait for hours. That wait now ends when its thread is cut short (`an_exit_does_not_wait_for_a_directorys_lock_on_behalf_of_a_thread`).

**Test.** `an_exit_waits_for_a_thread_that_is_in_close` and `an_exec_waits_for_a_thread_that_is_in_close` fail on 0.3.0. Three more cases of this number show that a crash, a kill and a thread that only looks still go at once. All run on Linux 6.1 too.

**Cost.** Before Linux 5.17 the process's status shows only once its first thread has ended. So a job that is killed through `cgroup.kill`, or by `tgkill`, while its first thread is in one of those calls, stays there until the call ends. No such kernel was run.
