# C56. A lock on a dead rank stops jobs that never used that rank

State: open

**How it showed.** A script started two jobs in the background, and exited. One kept a lock on rank 1, which stayed down. After 30 s the other could change nothing on rank 0. A process outside their process group went on.

**Cause.** The mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md) holds up a job's changes while its exclusive lock is in doubt, and refuses them once it is lost. It cannot tell the holder's orphans from other orphans in its process group, nor a scheduler's helpers from its tasks.
While such a change waits, the kernel keeps its directory locked for everybody on that mount.

**Mend.** None has been tried. Leaving those processes out would let a holder's workers undo the next holder's updates, which is worse. A client that had fresh word from the monitors that the rank has no holder could know that nobody evicts it, and need not doubt.

**Test.** The case `a_dead_ranks_lock_stops_a_job_that_never_used_it`, which is expected to fail.

**Cost.** None.
