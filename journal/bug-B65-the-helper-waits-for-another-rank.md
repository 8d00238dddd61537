# B65. While rank 0 is down, a store to another rank's file is lost

State: mended

**How it showed.** Rank 0 was down, and a `mkdir` waited for it at the mount's top. Another node added to a mapped file of rank 1. The job's `fstat` took 30 s, and its store to the last byte was lost, though it synced.
Before the mend of [B62](bug-B62-a-late-helper-loses-stores.md) the store was lost too, after a second.

**Cause.** Only the helper could give such a file its new size. To find its own directory for the first time it needs the lock of the mount's top, which the `mkdir` had.

**Mend.** It finds that when the mount serves its first page that can be stored to (`prepare_once` in `mount/src/kernel/helper.rs`). If the top is locked by then, the notice of B62 raises the size.

**Test.** The cases of B65. Without the notice, `a_store_to_a_mounts_first_mapping_is_lost_while_another_rank_is_down` lost its store after 30 s. Now it keeps it, and takes a second.

**Cost.** That one page waits for the helper to start, for a second at most.

**Review.** A reading of the first part found no fault, and its test passed once more. No other attack was staged.
