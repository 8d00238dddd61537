# E11. An object that cannot be read hangs its readers

State: mended

**How it showed.** Reads of a block, a pack or a table hung if Ceph answered EIO for it, or its file in the local store was empty.
The readers kept their slots, so that user's reads of sound files hung too.

**Cause.** The store had one error for everything unexpected, which means that no answer came, and is retried for ever.

**Mend.** `StoreError::Damaged` says that the store has answered, and cannot read the object. Blocks, packs, tables and journals
treat it as they treat a wrong checksum. So the probe of the data pool no longer takes one bad pack for an outage either. Two
neighbours are mended with it. An object that was deleted and put back with `rados put` lacks the attributes of its guard, and was
retried for ever: it now counts as having epoch 0 and its length for a position. And the error for a damaged `cluster-id` says
what the object should hold.

**Test.** `an_emptied_object_is_damage_and_not_an_outage` in `crates/testbed/tests/stores/local.rs`, the harm `unreadable` in the
database's tests of damaged tables and packs, `an_object_that_was_put_back_by_hand_can_be_used` on real Ceph, and the case with
EIO from real Ceph.

**Cost.** A guarded write that RADOS refuses costs one more read.
