# A42. Stores through a mapping land after their lock was lost

State: mended

**How it showed.** A job stored to a mapped file, under a lock on another, and its node was evicted. Another node took the lock, wrote that byte and synced it. The first job's unlock failed, and put its own byte on top as it did so.

**Cause.** A write-back comes in nobody's name, so the mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md) did not refuse it.

**Mend.** A write-back is refused if a job that has lost an exclusive lock may have its file mapped. The unlock or `close` drops those pages before it lets the lock go, and `msync` then gives EIO.

**Test.** `stores_under_a_lost_lock_are_not_written_back`.

**Cost.** A page is shared by all who map it on one mount, so other jobs' stores to that file fail too. If `/proc` cannot be read in time, so do the user's stores to other files.

**Review.** From reading, a busy machine could fail a stranger's stores, since `/proc` had only 100 ms. It now has 2 s. A descendant's mapping of a descriptor from outside the job was not refused, which went with [A41](bug-A41-unlock-misses-a-childs-mapping.md). A write-back now also waits while the lock is in doubt.
