# B30. A killed job with dirty mapped pages stays while its rank is down

State: open

**How it showed.** A job stored to a shared mapping, every server was stopped, and the job was killed. It stayed until they were back.

**Cause.** Its exit unmaps the file, and `fuse_vma_close` then waits in `write_inode_now`, past any signal, until the mount has answered the write-back.

**Mend.** None. The mount could only answer before the bytes are committed, or fail them. But one write-back carries the pages of every process that maps the file, and the others wait for that same request with none of their own
([journal 133](133-a-killed-job-with-mapped-pages.md)). So either would let a living process's `munmap` return with its stores unseen or lost. It could be done where no other process maps the file and the pages fit in the
mount's memory, which would take a search of every process's mappings. That was not built. The wait ends with the takeover.

**Test.** The case of B30, which is expected to fail.

**Cost.** None.
