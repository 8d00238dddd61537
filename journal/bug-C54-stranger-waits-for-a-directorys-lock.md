# C54. A job waits for a directory that another job wants to lock

State: mended

**How it showed.** With no fault. A script started two jobs in the background, and exited. One waited for a directory's `flock`, and every call of the other on that mount waited too.

**Cause.** An orphan in a holder's process group counts as part of its job ([A9](bug-A9-job-never-hears-that-its-lock-was-lost.md)), and the jobs that a script leaves behind all look like that.

**Mend.** A process that does not descend from the directory's opener waits only if it has a descriptor with the lock.

**Test.** The case `stranger_waits_for_a_directorys_lock`.

**Cost.** While another has the lock, each call of such a process reads its descriptors from `/proc`. Not measured. A true orphan without the descriptor no longer waits for the lock.

**Review.** While one job waited for the lock, the other made a directory in the locked one, listed that, opened it without locking it, and went on. The waiting job's own change waited until the lock was free. Nothing was found.
