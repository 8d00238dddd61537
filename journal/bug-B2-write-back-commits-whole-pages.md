# B2. One dirty mapped byte undoes other nodes' bytes in its page

State: mended

**How it showed.** A job stored one byte in a mapped header. Another node appended 50 bytes and synced them. They became zeros.

**Cause.** The kernel writes a page back whole, with the zeros after the old end, and the mount committed all of it.

**Mend.** While a file is open for reading and writing, the mount keeps the *original* of each page that it gives the kernel, and commits only the bytes that differ
(`mount/src/kernel/originals.rs`). Beyond 256 MiB it has the kernel drop the oldest pages. A write-back with over 64 separate changes joins them,
with what the file has between them. That is a *rewrite*: its commit names the version at which the gaps were read, and is withdrawn if another client has changed any of its bytes since
(`client/src/contents/ops.rs`). The mount then reads the gaps again. After 32 tries it writes each change by itself, which needs no condition.

The mend brought [B24](bug-B24-a-store-of-a-stale-value-is-lost.md) and [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md) with it.

**Test.** The cases of B2, of which the one with a model only guards the mend, and the unit tests beside the code. With joined changes that had no condition,
`dense_stores_at_one_moment_undo_each_other` lost 2,047 bytes in its second round, and `dense_stores_undo_a_write_between_them` lost 96 of 205 writes.

**Cost.** Up to 256 MiB for a mount, which is also all that the kernel may cache of files that are open for reading and writing. Such an `open` drops the file's pages. A
dense write-back reads its range first. Filling 64 MiB through a mapping took 1.35 s before and 2.65 s after (medians of three, on an overloaded machine).

**Review.** Someone who did not write it ran five kinds of fsx with mapped reads and writes, for 21,900 operations, and three writers of one sqlite database with `mmap` and a
write-ahead log. Nothing differed. But two nodes that wrote interleaved bytes back at once lost one node's share in the first round, which the condition now prevents.
