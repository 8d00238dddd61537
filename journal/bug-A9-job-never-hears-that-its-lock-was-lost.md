# A9. An evicted job never hears that its lock has gone

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), so no process is left to tell from another, and the doubt is the whole client's. `worker_that_detaches_later_changes_files_beside_a_lost_lock` passes. And `client evict` cuts a client off at every rank before any frees its locks ([journal 196](196-evicting-in-two-steps.md)). What follows is how it was mended before that.

**How it showed.** Jobs added their names to a list, under an `flock` on a file beside it. One was evicted inside its turn, and went on to undo another's update. Its write, `fsync`, unlock and `close` all succeeded.

**Cause.** A lost lock failed only changes to its own file. The unlock forgot the loss before anything had looked at it.

**Mend.** An unlock or a `close` that finds its lock lost fails with EIO. And once a client knows that an exclusive lock has gone, it refuses every change by that lock's job, to any file, until the lock is given up. [A22](bug-A22-unlock-passes-on-only-its-own-file.md) says what a job is. In the C library it is the connection.

A client that is cut off from the lock's rank alone cannot know. So the job's changes wait while its lock is *in doubt*: when that rank has not confirmed the session for 30 s, which is 15 s before it may evict, or not since another rank evicted the client.

A process stays in the job when its parent exits. If the parent had the lock's descriptor, the mount notes its children at its `close`. If not, an orphan counts while it is in a holder's process group. A holder that has exited no longer stands for whoever gets its number.

**Test.** `a_job_that_has_lost_its_lock_changes_nothing_and_is_told_when_it_unlocks`, `a_daemon_that_has_inherited_a_lock_changes_nothing_once_that_is_lost`, `an_orphan_in_a_holders_process_group_changes_nothing_once_the_lock_is_lost`,
`a_program_that_has_lost_its_lock_changes_nothing`, `a_lock_is_in_doubt_before_its_silent_rank_could_evict…`, and the cases `job_never_hears_that_its_lock_was_lost` and `job_changes_another_rank_while_its_lock_is_out_of_reach`.

**Cost.** Such a job cannot write its log either, if that is on the same mount. A job whose node has been cut off from its exclusive lock's rank for 30 s can change nothing on the other ranks, and nor can other orphans in its process group. A `close` of a locked opening reads its caller's children from `/proc`. Speed was not measured.

**A change that was held up.** One that had been accepted before the doubt began was still sent, or sent again, after the lock had gone. A buffered write undid the next holder's synced one, and its `fsync` succeeded.
Now the client looks at the lock whenever such a change could leave (`client/src/machine/locks.rs`). If the lock is in doubt or lost, a change that may have been sent before goes only to learn what became of it. If its rank does not have it, it waits for the doubt to pass, or fails.
A mount names the job's locks in each change, whatever the caller's process group. In the C library it holds for all of a connection. The tests are `a_change_that_was_held_up_is_not_sent_again_while_its_jobs_lock_is_in_doubt_or_once_that_is_lost` and the case `held_up_write_lands_beside_a_lost_lock`.

A commit goes whole or not at all. So whoever else has uncommitted writes to the same file on that node waits with the holder's job, or loses them with EIO.

**A change that its rank has.** It may wait there, as for a third rank, until the lock has gone. So when the doubt begins, the client withdraws it with a new message, and the rank refuses it unless it has committed it.
A client that is cut off cannot say so. So a change that has waited for 8 s goes on only if its client has been heard in the last 8 s, on the connection that sent it (`rank/src/sessions/requests.rs`).
The tests are the two `outages::a_change_that_its_rank_holds_up_…` in the simulator, `a_commit_fails_for_a_lost_lock_that_any_of_its_writers_in_another_process_group_has_named`, and the cases `change_that_a_rank_has_…`, `change_that_cannot_be_withdrawn_…` and `held_up_write_of_another_process_group_…`.
The wire's version went to 6. After any lock is taken or closed, each process's next change looks through all of the mount's. The wait brought [C112](bug-C112-held-up-changes-keep-their-retries-out.md). Naming the locks brought [A141](bug-A141-a-stranger-loses-writes-to-an-old-writers-lock.md) and [C111](bug-C111-locked-files-fill-a-mounts-memory.md).

**An eviction that misses a rank.** `client evict` now evicts nobody while some rank does not answer, unless it is given `--partly`. So a dead node's locks then stay for their 45 s.
The case `job_changes_a_rank_that_an_eviction_has_missed` now evicts again once the rank is back, if the lock has stayed. `rankfs chaos` gives `--partly`, so that it evicts just as before.

**A worker that detaches.** A process of the job that closes the lock's descriptor from a process group of its own becomes a holder, so that its orphans count. The case is `detached_worker_changes_files_beside_a_lost_lock`.

**What is left.** A process that closes the descriptor first and leaves the group afterwards, as under the `setsid` program, makes no call in between. Its orphans are strangers: nothing in `/proc` ties them to the job.
The case `worker_that_detaches_later_changes_files_beside_a_lost_lock` shows that, and is expected to fail. By reading, a change also lands if its rank fails between answering `client evict` and evicting, in which case the command does not succeed,
or if the change takes 7 s or more to get from the client to the rank's first look at it. Only the locked file itself is guarded by its rank. To guard all others would make each such change a transaction with that rank.

**Tried and failed.** On paper, for that worker: `/proc` shows the same parent, session and process group for it as for a daemon that somebody else started at that moment. To refuse both would fail the rerun of an evicted job, for as long as the old one hangs.
The kernel's feed of forks would tell them apart, but it is not given to a mount in a container.

**Review.** Stores through a mapping were not refused: [A42](bug-A42-stores-under-a-lost-lock-land.md). Nor were the changes of a daemon, of an orphan, of the C library, or of a job that was cut off from one rank. Each of those was staged, and is mended as above.
A second review found that the rule for orphans and the doubt reach jobs that have nothing to do with the lock: [C56](bug-C56-a-dead-ranks-lock-stops-other-jobs.md).
A third, of the mend for changes that are held up, saw its test fail without it. It found that tasks with no lock lost their writes by it: [A122](bug-A122-tasks-lose-writes-to-anothers-lost-lock.md).
It staged the three remainders. A rename that was held up over a file which the next holder had rewritten failed with EIO, but one to a free name landed.

**Review.** Of withdrawals, named locks and detached workers, on real processes. Their five cases failed on the old program and passed on the new.
Twelve lock holders wrote, appended, renamed and linked across two ranks, while one of those hung and their locks' rank was cut off for 34 s, twice. No call failed, and nothing was lost or done twice.
Three new defects were staged. Each new opening kept its own list of its job's locks, so 6,000 locked files cost a mount 629 MiB, where they had cost 70.
A lock stayed named by a file's commits for as long as somebody kept writing to it, so another user's later writes stalled and were lost with that lock.
And held-up changes that filled their credential's share waited for ever after a reconnection, since their retries found no room.
The case of the missed eviction is as strict as before, since its second eviction is made only if the lock has stayed. With `--partly`, `chaos` evicts as it did, by reading.

**Review.** Of `client evict`, on real processes. The case of the missed eviction still fails on the old program, and passes on the new. With one rank dead, the command refused after 4 s, and the silent client's lock at the other rank was free after 44 s. It worked during a takeover and after a drain.
With `--partly` it evicts at the ranks that answer, and then exits with 1. Slurm's script does not give that option, and was only read.
