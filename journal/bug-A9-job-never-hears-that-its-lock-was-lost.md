# A9. An evicted job never hears that its lock has gone

State: mended

**How it showed.** Jobs added their names to a list, under an `flock` on a file beside it. One was evicted inside its turn, and went on to undo another's update. Its write, `fsync`, unlock and `close` all succeeded.

**Cause.** A lost lock failed only changes to its own file. The unlock forgot the loss before anything had looked at it.

**Mend.** An unlock or a `close` that finds its lock lost fails with EIO. And once a mount knows that an exclusive lock has gone, it refuses every change by that lock's job, to any file, until the lock is given up. [A22](bug-A22-unlock-passes-on-only-its-own-file.md) says what a job is.

**Test.** `a_job_that_has_lost_its_lock_changes_nothing_and_is_told_when_it_unlocks`, and the case `job_never_hears_that_its_lock_was_lost`.

**Cost.** Such a job cannot write its log either, if that is on the same mount.

**What is left.** Only the locked file itself is guarded by its rank. A job whose mount has yet to hear of the eviction can still change files on other ranks, and a program that uses the C library can change any other file. Both are told when they unlock.

**Review.** Stores through a mapping were not refused: [A42](bug-A42-stores-under-a-lost-lock-land.md). From reading, neither are the changes of a daemon that has inherited the lock and outlived its taker. And a stranger's are refused, if it gets the process number of a taker that has exited.
