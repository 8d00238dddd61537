# B62. A store at the new end of a file is lost if the helper is late

State: mended

**How it showed.** In an attack on the mend of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md). A mount's helper was held up, as on an overloaded node, and another node added to a mapped file. The job stored to the last byte that `fstat` showed,
and synced. The file never got that byte.

**Cause.** The mount waited a second for the helper to give the kernel the new size, and then answered, and took the size for given. The kernel discarded that answer, and cut the write-back at its old size.

**Mend.** A size counts as given only once the helper has said so. If it has not within a second, the mount raises the size by itself (`raise_size` in `mount/src/kernel/sizes.rs`).
The only notice that moves a size is the one that stores bytes in the cache, and those would overwrite a program's own stores. So the mount sends it for the last byte, with no address for that byte: `fuse_notify_store`
raises the size first, and then fails to copy. That order is not documented, so the cases of B62 and [B66](bug-B66-a-detached-mount-loses-stores.md) watch it.

A first mend had a `stat` wait up to 30 s for the helper, and lost the store after that.

**Test.** The cases of B62. With the first mend, the one whose helper is held for 40 s lost its store.

**Cost.** Such a call waits a second.

**Review.** Someone who did not write the first mend saw its case fail without it, and took rank 0 down beside a mapped file of rank 1, which found B65. If the helper had been used before, that `fstat` took 0.1 s. They found no deadlock, by reading alone.
