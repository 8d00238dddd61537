# B65. While rank 0 is down, a store to another rank's file is lost

State: partly mended

**How it showed.** Rank 0 was down, and a `mkdir` waited for it at the mount's top. Another node added to a mapped file of rank 1. The job's `fstat` took 30 s, and its store to the last byte was lost, though it synced.
Before the mend of [B62](bug-B62-a-late-helper-loses-stores.md) the store was lost too, after a second.

**Cause.** Only the helper can give such a file its new size. To find its own directory for the first time it needs the lock of the mount's top, which the `mkdir` had.

**Mend.** It finds that when the mount serves its first page that can be stored to (`prepare_once` in `mount/src/kernel/helper.rs`).

**What is left.** A mount whose first such page comes after the top was locked, or whose kernel has forgotten that directory since. The helper cannot keep it open, since the mount would then be busy.
`a_store_to_a_mounts_first_mapping_is_lost_while_another_rank_is_down` is expected to fail.

**Test.** The cases of B65.

**Cost.** That one page waits for the helper to start, for a second at most.

**Review.** A reading of the change found no fault, and its test passed once more. No other attack was staged.
