# F12. A restore does not fence a server that was left running

State: mended

**How it showed.** With only the monitors stopped, a restore went ahead under holders that were still freeing blocks. A holder
that woke from a pause could take restored tables for garbage, if the backup's snapshot had been removed.

**Cause.** A restore looked only for monitors. And it brings back objects that a deposed holder believes can never be needed
again.

**Mend.** A restore refuses while any journal grows, and looks again just before it erases. A server that hears of a new generation
drops what it has read. A frozen holder cannot be seen, so the store fences it: each of its deletions names the last epoch of its
generation, and spares an object whose epoch is higher (`Store::delete_up_to`). A restore writes its tables and ledgers with the new
generation's epoch, and seals every block and pack that they need with it, before it erases anything. RADOS compares and removes in one
step. On the local store deleters share a lock from the look to the removal, and a restore takes that lock or refuses.

**Test.** `a_holder_that_wakes_amid_its_deletions_spares_what_a_restore_has_put_back`, which was expected to fail until this mend, and
`a_holder_that_wakes_during_a_restore_takes_nothing_that_it_finds_for_garbage` in `crates/database/tests/database/offline.rs`.
`what_a_restore_needs_outlasts_the_deletions_of_earlier_holders_and_not_those_of_later_ones` and
`a_restore_is_refused_beside_a_holder_and_a_standby_that_was_left_running_forgets_what_it_had_read` in
`crates/rankfs/tests/cluster/mount/backups.rs`. The stores' contract has `a_later_epoch_outlasts_a_deletion`.

**Cost.** A restore takes 2 s longer, lists the pool twice more, reads the backup's rows twice, and makes one small write for each
block and pack. If it is interrupted while it seals, and the old file system is started again, that did not free the sealed objects until [F22](bug-F22-interrupted-restore-keeps-blocks.md) was mended. A
deletion on the local store makes a few more system calls. Not measured.

**Review.** By reading only, and nothing was found. Within a generation, a deposed holder still leaves alone all of a later epoch, with or without
a look at the manifest. The deletions after a failed write have no fence, but name only objects that no manifest ever had. RADOS compares
epochs as strings, so no attribute that a client sets on its block can make a deletion fail and hold the collector up. It can make the rank spare that block, which costs no more room than any
other object that it may store in its place. Clients' keys to Ceph need no new right.
