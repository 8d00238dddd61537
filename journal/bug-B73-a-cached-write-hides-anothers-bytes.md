# B73. A write through the cache hides another node's bytes from a mapping

State: mended

**How it showed.** As [B9](bug-B9-a-write-at-the-end-hides-bytes.md), in a program that has a ring. Its mapping showed 3,996 zeros for bytes that the other node had synced.

**Found by.** The mend's author, by reading.

**Cause.** A write beyond the kernel's size raised that, and the page at the old end kept its padding.

**Mend.** That page is dropped before the answer (`mount/src/kernel/cached_writes.rs`).

**Test.** The case of B73, which failed without the mend.

**Cost.** That of [B71](bug-B71-a-cached-write-is-undone.md).

**Review.** Its case fails without the mend, and passed nine times with it. The mend was read, and not attacked further.
