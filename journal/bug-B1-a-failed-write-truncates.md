# B1. One failed direct or asynchronous write truncates the file

State: mended

**How it showed.** Two nodes wrote their parts of one file. One write failed, by a full store, an eviction or a bad buffer, and the other node's synced part was gone.

**Cause.** After such a write beyond its own size, the kernel truncates the file to that size, which is stale. Its request is the same as `ftruncate`'s, and the mount
obeyed.

**Mend.** Only before a caller's truncation does the kernel ask for the length of `security.capability`. The mount notes that look by thread and file, lets each change
use it up, and refuses a truncation by descriptor that has none (`mount/src/kernel/truncations.rs`). The look that follows an `open` with `O_TRUNC` does not count.
`FUSE_HANDLE_KILLPRIV_V2`, which spares the look, is off.

Before Linux 6.6 an `O_DIRECT` write makes that look too, and so can a program: see [B86](bug-B86-a-look-for-capabilities-passes-for-a-truncation.md).

**Test.** The five cases of B1.

**Cost.** One more trip out of the kernel for each truncation, `fallocate` and `chown`, and before Linux 6.6 for each write. Not measured.

**Review.** Someone who did not write it ran fsx, `truncate`, `dd`, `cp --sparse`, `rsync --inplace`, `strip`, sqlite and a core dump on a `fuseblk` mount. No truncation was
refused. Overlayfs does not take the mount as an upper layer, and io_uring was not tried. Callers that the mount cannot see were refused:
[B23](bug-B23-unseen-truncations-are-refused.md).
