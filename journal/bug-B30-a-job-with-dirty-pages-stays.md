# B30. A killed job with dirty mapped pages stays while its rank is down

State: open, with a proof for a file that has several mappers and a failed attempt for one that has one

**How it showed.** A job stored to a shared mapping, every server was stopped, and the job was killed. It stayed until they were back.

**Cause.** Its exit unmaps the file, and `fuse_vma_close` then waits in `write_inode_now`, past any signal, until the mount has answered the write-back.

**Mend.** None. The mount could only answer before the bytes are committed, or fail them. But one write-back carries the pages of every process that maps the file, and the others wait for that same request with none of their own
([journal 133](133-a-killed-job-with-mapped-pages.md)). So either would let a living process's `munmap` return with its stores unseen or lost. It could be done where no other process maps the file and the pages fit in the
mount's memory, which would take a search of every process's mappings. The wait ends with the takeover.

**Tried and failed** ([the patch](bug-B30-lone-mapper.patch)). A write-back that had waited a second was answered early if some process waited for one in its exit, and no process showed a mapping of the file. In a PID namespace of its own, the killed job then went in about a second.
But in `a_living_mapper_waits_for_the_write_back_of_a_killed_one`, a living parent's `munmap` returned with its store uncommitted. `munmap` takes a mapping out of `/proc/PID/maps` before it calls `fuse_vma_close`, so the process that waits is just the one that the search misses, and its stack names no file.
Among a busy machine's other processes the same build did not free the job within 20 s, which was not traced.

Older kernels, which do let such a job go, show the price: [B1600](bug-B1600-a-killed-jobs-stores-cover-its-rerun.md).

**Test.** `a_killed_job_with_dirty_pages_stays` is expected to fail. The living mapper's case passes, and is run by hand.

**Cost.** None.
