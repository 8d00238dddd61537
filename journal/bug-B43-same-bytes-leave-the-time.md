# B43. Storing the bytes that a file already has leaves its mtime

State: mended

**How it showed.** It came with the mend of [B2](bug-B2-write-back-commits-whole-pages.md). A step made its output again through a mapping, and called `msync`. The
output stayed older than its input.

**Cause.** A write-back in which no byte differed committed nothing.

**Mend.** It sets the mtime (`mount/src/ops/mappings.rs`).

**Test.** The case of B43.

**Cost.** One request for such a write-back. Not measured.

**Review.** Someone who did not write it stored the same bytes as the owner, as another user, after a `chmod` to 400 and in a removed file, the first three also with a credential that squashes root. Each `msync` succeeded, and moved the mtime of
the files that had a name. Only reading a mapping left the mtime, and a later `utime` stayed.
