# B43. Storing the bytes that a file already has leaves its mtime

State: mended

**How it showed.** It came with the mend of [B2](bug-B2-write-back-commits-whole-pages.md). A step made its output again through a mapping, and called `msync`. The
output stayed older than its input.

**Cause.** A write-back in which no byte differed committed nothing.

**Mend.** It sets the mtime (`mount/src/ops/mappings.rs`).

**Test.** The case of B43.

**Cost.** One request for such a write-back. Not measured.
