# A9. An evicted job never hears that its lock has gone

State: partly mended

**How it showed.** Jobs added their names to a list, under an `flock` on a file beside it. One was evicted inside its turn, and went on to undo another's update. Its write, `fsync`, unlock and `close` all succeeded.

**Cause.** A lost lock failed only changes to its own file. The unlock forgot the loss before anything had looked at it.

**Mend.** An unlock or a `close` that finds its lock lost fails with EIO. And once a client knows that an exclusive lock has gone, it refuses every change by that lock's job, to any file, until the lock is given up. [A22](bug-A22-unlock-passes-on-only-its-own-file.md) says what a job is. In the C library it is the connection.

A client that is cut off from the lock's rank alone cannot know. So the job's changes wait while its lock is *in doubt*: when that rank has not confirmed the session for 30 s, which is 15 s before it may evict, or not since another rank evicted the client.

A process stays in the job when its parent exits. If the parent had the lock's descriptor, the mount notes its children at its `close`. If not, an orphan counts while it is in a holder's process group. A holder that has exited no longer stands for whoever gets its number.

**Test.** `a_job_that_has_lost_its_lock_changes_nothing_and_is_told_when_it_unlocks`, `a_daemon_that_has_inherited_a_lock_changes_nothing_once_that_is_lost`, `an_orphan_in_a_holders_process_group_changes_nothing_once_the_lock_is_lost`,
`a_program_that_has_lost_its_lock_changes_nothing`, `a_lock_is_in_doubt_before_its_silent_rank_could_evict…`, and the cases `job_never_hears_that_its_lock_was_lost` and `job_changes_another_rank_while_its_lock_is_out_of_reach`.

**Cost.** Such a job cannot write its log either, if that is on the same mount. A job with an exclusive lock on a rank that has been down for 30 s can change nothing on the other ranks. A `close` of a locked opening reads its caller's children from `/proc`. Speed was not measured.

**What is left.** Only the locked file itself is guarded by its rank. So a change to another rank's file still lands if it was accepted before the doubt began and is then held up for 15 s, or if an administrator evicts a client that is cut off from the lock's rank and the other rank does not evict it.
Guarding those would make each such change a transaction with the lock's rank. And a process that has left the holder's process group, whose parent has exited and never had the descriptor, is a stranger: nothing in `/proc` ties it to the job.
The case `detached_worker_changes_files_beside_a_lost_lock` shows that, and is expected to fail.

**Review.** Stores through a mapping were not refused: [A42](bug-A42-stores-under-a-lost-lock-land.md). Nor were the changes of a daemon, of an orphan, of the C library, or of a job that was cut off from one rank. Each of those was staged, and is mended as above.
A second review found that the rule for orphans and the doubt reach jobs that have nothing to do with the lock: [C56](bug-C56-a-dead-ranks-lock-stops-other-jobs.md).
