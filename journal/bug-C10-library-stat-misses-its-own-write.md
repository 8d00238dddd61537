# C10. The library's `stat` misses its own write

State: mended

**How it showed.** One thread wrote and closed a file while another was held up in `rankfs_stat`, which then showed the size from before a write that had returned.

**Cause.** The rank's answer was older than the commit, and the file's own record had gone by the time that the two were put together.

**Mend.** `Files::stat` notes first whether the client has any uncommitted writes. If so it reads a file's attributes again through `Files::getattr`, which keeps that record meanwhile.

**Test.** The case `library_stat_misses_its_own_write`.

**Cost.** A second read, mostly from the cache, while the client has uncommitted writes.
