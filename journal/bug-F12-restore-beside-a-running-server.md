# F12. A restore does not fence a server that was left running

State: partly mended

**How it showed.** With only the monitors stopped, a restore went ahead under holders that were still freeing blocks. A holder
that woke from a pause could take restored tables for garbage, if the backup's snapshot had been removed.

**Cause.** A restore looked only for monitors. And it brings back objects that a deposed holder believes can never be needed
again.

**Mend.** A restore refuses while any journal grows, and looks again just before it erases. A holder's listing of leaked objects
counts only if the manifest is still its own afterwards. A server that hears of a new generation drops what it has read. What is
left: a holder that is frozen through the whole restore, in the very seconds in which it was deleting what the removed snapshot
had kept, finishes those deletions when it wakes.

**Test.** `a_restore_is_refused_beside_a_holder_and_a_standby_that_was_left_running_forgets_what_it_had_read` in
`crates/rankfs/tests/cluster/mount/backups.rs`, and `a_holder_that_wakes_during_a_restore_takes_nothing_that_it_finds_for_garbage`
in `crates/database/tests/database/offline.rs`.

**Cost.** A restore takes 2 s longer, and lists the pool twice more.

**Review.** The test of the listing fails without the mend. What is left is now shown by
`a_holder_that_wakes_amid_its_deletions_spares_what_a_restore_has_put_back` in `crates/database/tests/database/offline.rs`, which
is expected to fail. A mend needs a deletion that names the object's epoch, which the store does not have, and was not tried.
