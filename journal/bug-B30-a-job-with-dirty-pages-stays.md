# B30. A killed job with dirty mapped pages stays while its rank is down

State: open

**How it showed.** A job stored to a shared mapping, every server was stopped, and the job was killed. It stayed until they were back.

**Cause.** Its exit unmaps the file, and `fuse_vma_close` then waits in `write_inode_now`, past any signal, until the mount has answered the write-back.

**Mend.** None. The mount could only answer before the bytes are committed, or fail them. But one write-back carries the pages of every process that maps the file, and the others wait for that same request with none of their own
([journal 133](133-a-killed-job-with-mapped-pages.md)). So either would let a living process's `munmap` return with its stores unseen or lost. It could be done where no other process maps the file and the pages fit in the
mount's memory, which would take a search of every process's mappings. That was not built. The wait ends with the takeover.

It stays open by that proof. A search could not even show that a job is the only one: `munmap` takes a mapping out of `/proc/PID/maps` before it calls `fuse_vma_close`, so the living process that waits is just the one that the search would miss.
And older kernels, which do let such a job go, show the price: [B1600](bug-B1600-a-killed-jobs-stores-cover-its-rerun.md).

**Test.** The case of B30, which is expected to fail.

**Cost.** None.
