# B70. `fallocate` or a write beyond the end turns another node's bytes into zeros

State: mended

**How it showed.** With no fault, a job had a header of 100 bytes mapped, and another node wrote 50 after it and synced. The job lengthened the file, and stored to its header. The 50 bytes became zeros: in 10 of 10 files if it lengthened them by a
write through the cache, and in 160 of 306 by `fallocate` beside a reader of the mapping.

**Found by.** A tester of clients, on real processes.

**Cause.** That of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md), whose mend covered only truncations. The kernel puts zeros from its own old size to the new bytes, and those passed for stores.

**Mend.** For `fallocate` the kernel does that after the answer. So the mount first raises its size by the notice of [B62](bug-B62-a-late-helper-loses-stores.md), and nothing is left to zero (`grow_before_change` in `mount/src/kernel/sizes.rs`).
For a write it does so before the request. The mount then counts no zero there as a store, and drops the page (`mount/src/kernel/cached_writes.rs`).

**Test.** The cases of B70. Without the mend 20 and 13 of their 20 files were wrong.

**Cost.** A notice for each `fallocate` that lengthens a file which is open for reading and writing. Not measured.

**Review.** Someone who did not write it saw its cases fail without it and pass with it. Seven writers on two nodes then each kept to their own bytes of growing files, by stores, writes and `fallocate`, also while ranks were killed, paused and moved. No byte was wrong in 148 files, and no call hung.
