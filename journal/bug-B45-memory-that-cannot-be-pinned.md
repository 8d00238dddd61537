# B45. `read` and `write` give EFAULT for memory that cannot be pinned

State: a limit of FUSE

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A `read` into the memory of `memfd_secret`, and a `write` from it, gave EFAULT.
Memory that a device's driver maps should fare the same, which was not tried. So does a `read` at the end of a file whose buffer is bad, where a disk returns 0.

**Cause.** For a call that goes round the cache, the kernel pins the caller's pages before it asks the mount. It refuses to pin those.

**Mend.** A program that has the memory of `memfd_secret` when it opens a file for reading goes through the cache (`mount/src/process/reading.rs`).

**What is left.** An opening from before the program had such memory, one that only writes, appends or has `O_DIRECT`, and a driver's memory. `fuse_get_user_pages` fails before any request is sent, and `fuse_file_read_iter` goes by the
opening's first answer. So nothing can mend the first but to send every opening through the cache. Go through an ordinary buffer.

**Test.** The cases of B45. `memory_that_cannot_be_pinned_is_written_to_a_file_that_is_open_only_for_that` is expected to fail.

**Cost.** Such a program has what is left of B6 to B8.

**Tried and failed.** The build of [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md), which sent every opening for reading and writing through the cache. The case passed, but wrong bytes came back in place of an error.
Openings that only read or only write would have had to go the same way, which is B6 again.

**Review.** Someone who did not write it saw its case fail without it, and found that as strict as before. They tried nothing else.

**With the lease on pages.** `O_RDWR` descriptors, and `O_RDONLY` ones of a file that is not changing, now go through the cache whatever memory their opener has ([172](172-a-lease-on-pages.md)), and the open case passes. The others still give EFAULT. For `O_RDONLY` of a changing file and `O_WRONLY` before Linux 6.6, that is new.

**Checked in the kernel's source.** `fuse_get_user_pages` calls `iov_iter_extract_pages` while it builds the request.

**Why that stays.** The error comes before any byte has moved. Sending a changing file's readers through the cache would make them and its writer up to ten times slower ([200](200-a-truncation-locks-the-file-on-every-node.md)), and would give the logs that are most at risk what FUSE forces there.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
