# B382. `munmap` returns before its stores can be seen

State: mended

**How it showed.** It came with [the lease on pages](172-a-lease-on-pages.md). A job mapped a file, closed it, stored and unmapped, while both nodes stored to other pages. Another node then opened the file, and missed 131 of 661 such stores. The build before the lease missed none of 709.

**Cause.** Two nodes' write-backs can each wait for the other's recall, whose sweep waits for the write-back. That circle was broken by answering a slow write-back before its commit. But `munmap` sends no request that could wait for the commit instead.

**Mend.** The circle is broken at the recall. A write-back is always answered after its commit. If it is slow, the node gives its lease back and ends its sweep afterwards. An `open` or a lock waits for that, as after a lapse. All waiting for answered write-backs has gone.

**Cost.** Until that sweep ends, a descriptor or mapping that is already open can show bytes that another node has just replaced, and a store of such a byte's old value is lost, as in [B24](bug-B24-a-store-of-a-stale-value-is-lost.md).

**Test.** Its case in `cases/mappings/cached_reads.py` missed 8 of 58 without the mend, and none with it.
