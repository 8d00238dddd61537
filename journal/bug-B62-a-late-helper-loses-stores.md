# B62. A store at the new end of a file is lost if the helper is late

State: partly mended

**How it showed.** In an attack on the mend of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md). A mount's helper was held up, as on an overloaded node, and another node added to a mapped file. The job stored to the last byte that `fstat` showed,
and synced. The file never got that byte.

**Cause.** The mount waited a second for the helper to give the kernel the new size, and then answered, and took the size for given. The kernel discarded that answer, and cut the write-back at its old size.

**Mend.** A size counts as given only once the helper has said so. A `stat` or a seek on a file that may have stores tries again for up to 30 s, and gives up its turn in between (`insist_on_size` in `mount/src/kernel/sizes.rs`).

**What is left.** A helper that is held for over 30 s, by a debugger or a freezer, or by the lock of the mount's top ([B65](bug-B65-the-helper-waits-for-another-rank.md)). The wait needs a bound, since the caller may hold a lock that the helper needs. `a_store_at_the_new_end_is_lost_if_the_helper_is_held` is expected to fail.

**Test.** The cases of B62.

**Cost.** Such a call waits for as long as the helper is late.

**Review.** Someone who did not write it saw its case fail without it, and took rank 0 down beside a mapped file of rank 1, which found B65. If the helper had been used before, that `fstat` took 0.1 s. They found no deadlock, by reading alone.
