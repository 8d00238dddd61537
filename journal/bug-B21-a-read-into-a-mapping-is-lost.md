# B21. A `read` into a shared mapping is lost if its pages are dropped meanwhile

State: partly mended

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md), though `O_DIRECT` always had it. A worker read its input straight into the
mapped output, while another process mapped that too. Whole pages stayed zeros.

**Cause.** For a read round the cache, the kernel picks the pages before it asks. An `mmap` or an `open` of the output drops them all the same, and the bytes go to pages
that belong to no file.

**Mend.** If a reader's user has pages here that could be stored to, the mount looks in `/proc` for where the bytes will land. It sees those of `io_submit` too. Those for a shared mapping of its own files,
or of another mount's, it also writes itself, before it answers (`mount/src/ops/mappings.rs`). Where that could not work, the opening goes through the cache as it used to: if the mount cannot
trace the opener, if that has a ring for asynchronous calls, or if it has a writable shared mapping on another mount (`mount/src/process/reading.rs`).

**What is left.** A read by io_uring or by a thread that the mount cannot trace, on a descriptor that goes round the cache. It does if it was opened before the ring was made or by another process, with `O_DIRECT` or `O_APPEND`, or while
the file was open only for writing on that mount. A mount that lacks `CAP_SYS_ADMIN` also cannot reach another mount's file. Read into a buffer, and copy.

For a read that the mount cannot see, no mend is possible but to send every opening through the cache, which would bring zeros to every follower of a log ([B6](bug-B6-a-growing-log-reads-as-zeros.md)).
- `fuse_direct_io` pins the pages (`fuse_get_user_pages`) before it sends a request, and the request names none of them. Only a buffer of the kernel's own is copied instead.
- `fuse_file_mmap` calls `invalidate_inode_pages2` for every opening that goes round the cache. That takes a page from its file however it is pinned, and with no request if it is clean.
- A dirty page is written back first, but holding that answer back until reads have ended does not help. The reader may not have asked yet, since it pins its pages one by one, and may be waiting for that very page.
- `fuse_file_read_iter` goes by the flags of the opening's first answer, which nothing can change.
- Failing each unseen read that comes near a write-back would fail programs that read into ordinary buffers.

**Test.** The cases of B21. `a_read_into_a_mapping_by_a_later_io_uring_is_lost` is expected to fail.

**Cost.** Such a read waits for a commit. [B32](bug-B32-the-mount-overlooks-a-mapping.md) says which reads take a look at `/proc`. Each `open` for reading reads `/proc/PID/statm`, and the mappings too if that has changed. So does each read, on a machine with several mounts. Not measured. Openings that go through the
cache have B6 to B9 and B11 again.

**Tried and failed.** Finding a read by io_uring in the program's ring, if just one entry there fitted. That mended the case, but wrote reads over mapped files that they were not aimed at ([B79](bug-B79-a-read-overwrites-a-mapped-file.md)), which is worse. It was taken out.

**Review.** Someone who did not write the first mend staged its three gaps. Each lost 90 to 320 KB of 8 MiB. The rule for openings is theirs. They found no way to hold a
drop back: the pages are picked before the mount hears of the read.

A second reviewer lost bytes in three more ways. Two are B32, and the third is [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md).

A third checked the proof against `fuse_file_mmap`, and found no way round. With only the output's openings sent through the cache, the case with io_uring still lost 68 KiB.

A fourth read `fuse_direct_io` and `fuse_file_mmap` again, and agrees. A write-back's error does not keep its page either, since `fuse_launder_folio` does not return it.

**With the lease on pages.** Readers now go through the cache, and an `mmap` of a cached descriptor drops nothing ([172](172-a-lease-on-pages.md)). So the look at readers' memory and the mount's own storing of their bytes are gone, and the case with io_uring passes. What is left is what is left of B44, for a descriptor that goes round the cache.

[B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md) has the mend for unlocks, and why the rest cannot be mended.

No page is dropped for the bound of 256 MiB any more. See B44.

Nor is any dropped for a `rename`, `link` or `touch` before Linux 6.16. What stays open is the drop for another node's change, by B44's proof and with its case.

`a_direct_read_of_the_same_mount_into_a_mapping_outlives_anothers_change` is expected to fail. [431](431-a-second-look-at-the-proofs.md) checks the proof.

**Recalls of ranges** ([477](477-a-recall-names-ranges.md)) spare every page that has not changed, and that case now passes. What is left is B44's.
