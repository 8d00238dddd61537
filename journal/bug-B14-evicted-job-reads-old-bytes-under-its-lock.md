# B14. An evicted job reads old bytes under the lock that it lost

State: mended

**How it showed.** After its mount had heard of the eviction, a job's read of a cached page succeeded, while any other gave EIO.

**Cause.** The kernel answers such a read by itself.

**Mend.** When a session ends, the mount has the kernel drop the pages of each file that has lost a lock.

**Test.** `a_job_that_has_lost_its_lock_changes_nothing_and_is_told_when_it_unlocks`, and the case `evicted_job_reads_old_bytes_under_its_lock`.

**Cost.** A program that has such a file mapped gets SIGBUS, where it read old bytes.

**Review.** Since `read` goes round the cache, that test and that case no longer need this mend. `a_mapping_shows_no_old_page_under_a_lost_lock` does.
