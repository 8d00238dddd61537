# B47. Zeros that are stored over a write beyond an earlier end are lost

State: mended

**How it showed.** It came with the mend of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md). A program whose writes go through the cache synced a mapped file, wrote a
little beyond its end, and cleared some of those bytes in its mapping. The file kept them.

**Cause.** The kernel may put zeros over the part of a page that lies beyond a write-back's end, so zeros there do not count as stores. The mount kept only where that part
began, and a write that left a gap did not move it.

**Mend.** It keeps the doubt for each byte, and any write ends it for its own (`mount/src/kernel/originals.rs`).

**Test.** The case of B47.

**Cost.** Up to a page more for each such page that had bytes beyond the end.

**Review.** Someone who did not write it ran the model of B2, with its 1,500 stores, writes, holes and truncations, in a program whose writes go through the cache. Nothing differed.
