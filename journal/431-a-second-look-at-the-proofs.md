# 431. A second look at the proofs

Eight bugs that lose data or give a wrong answer stay open because no mend is thought to exist. A model that wrote none of those arguments looked for a way round each.
It read the entries, the mount, and the write and mapping paths of a `fs/fuse/file.c` from before Linux 5.14. It built nothing. That each bug is still there on Linux 7.3 is shown by its case.

| Bug | The way round | Why it fails |
|---|---|---|
| [B5](bug-B5-append-by-flag-overwrites.md), [B1033](bug-B1033-an-unknown-plain-write-is-refused.md) | Give the kernel an absurd size, so that an append by flag shows itself by its offset | `lseek` to the end and mappings go by that same size, and the position after the append would be absurd too |
| | Answer some request that comes before the offset is chosen | There is one only with `writeback_cache`. The kernel then acknowledges writes by itself, so every append could cover another node's |
| [B88](bug-B88-the-position-after-an-append.md) | Move the position by answering with a larger count | `fuse_direct_io` turns that into EIO |
| [B21](bug-B21-a-read-into-a-mapping-is-lost.md), [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md) | See a pin: page the mapping out with `process_madvise`, and wait while `mincore` still shows the page | It skips pages that two processes map, and callers that cannot be traced. And a pin need never end, as for a ring's registered buffer, so the page must in the end be dropped or stay stale |
| [B24](bug-B24-a-store-of-a-stale-value-is-lost.md) | Learn which bytes were stored to | Soft-dirty bits and `userfaultfd` know only pages, as the write-back does |
| [B250](bug-B250-shared-memory-loses-commits.md) | Let only one node at a time have a writable mapping of a page | `fuse_page_mkwrite` sends no request, so a load cannot be told from a store. Every reader of a file that is open for writing would have to own its pages, and a dead one would keep them for 45 s. An update would still be split wherever a page is taken away between its load and its store |
| [A1014](bug-A1014-a-job-reads-under-a-lost-lock.md) | Keep a killed mount's locks until its jobs have gone | Nobody is left on that node to say when, and a dead node looks the same. It must not keep its locks for good |

So each proof holds as a proof that no *whole* mend exists. Two could be narrowed further: B21 and B44 for a single traced mapper, and B5, B88 and B1033 by a lease on the file's end. Neither was built.
