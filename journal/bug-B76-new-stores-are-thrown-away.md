# B76. A store just after an `open` has emptied the file is thrown away

State: mended

**How it showed.** It came with the mend of [B69](bug-B69-a-write-back-lands-after-o-trunc.md). One job opened a file with many dirty pages with `O_TRUNC`. Before that returned, another saw that it was empty, wrote a header, stored to that and synced. The store was lost.

**Found by.** A tester of the mends, on real processes.

**Cause.** Every write-back was thrown away while the old pages were being dropped, even that of a page which had been read again since.

**Mend.** Only stores to pages from before the truncation are thrown away, and a write through the cache drops its pages meanwhile. Until the `open` returns, the kernel may still set its size to zero and drop stores that are not synced, as it always could ([B82](bug-B82-the-kernel-empties-a-file-late.md)). Other ways to lengthen the file were left, and are [B80](bug-B80-a-lengthening-brings-old-pages-back.md).

**Test.** The case of B76. Without the mend 8 of 10 stores were lost.

**Cost.** None.

**Review.** Its case fails just before the mend, and lost none of 100 stores with it. But at `8f45713` the first tester's script still lost 10 of 360 stores for which `msync` had succeeded, and its job died of SIGBUS 21 times. A job that gave the emptied file its former size by `ftruncate` or `fallocate`, and not a header, lost its store in all 36 tries.

**In the end.** That mend is gone, with its cause: the kernel now makes the truncation itself ([B82](bug-B82-the-kernel-empties-a-file-late.md)).
