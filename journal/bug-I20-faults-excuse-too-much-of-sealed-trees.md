# I20. Chaos lets a full store or an eviction excuse too much in a sealed tree

State: mended

**How it showed.** By reading the judge of trees against the promises.

**Cause.** One rule said whether a call may fail, and it also served to say whether a call that had succeeded may be lost. So a change or a swap of a link that had been synced was owed to nobody, if the store was full or its client may have been evicted at the time.
And a full store excused any error, even a part of a sealed tree that was missing.

**Mend.** What was synced is always owed, and a full store excuses only ENOSPC (`chaos/src/check/trees`). A run of 70 s on RADOS with five evictions and a full store kept both rules.

**Test.** `no_fault_takes_back_a_change_or_a_swap_that_was_synced` and `a_full_store_excuses_only_a_lack_of_room`.

**Cost.** None.

**Tried and failed.** The same rule for a client's sync of everything was undone. `rankfs_sync` is meant to give EIO for any loss, and does so on a full store.

**Review.** By reading only. Both changes only take excuses away, and each swap and each change that leaves a token does end with a sync. An eviction still excuses any error, and a part that is missing, for the evicted client's own calls.
