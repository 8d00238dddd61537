# H6. After `up`, any local user can read the journal, or Ceph's keys

State: mended

**How it showed.** A stranger found the bytes of root's private file in the local store's journal, and Ceph's keys in the folders of its daemons.

**Cause.** Those folders were made with mode 0755.

**Mend.** A new local store, the cluster's own Ceph, and its logs are in folders of mode 0700. The folder of a local store that is already there keeps its mode.

**Test.** `no_other_user_can_enter_the_local_store`, and for Ceph `cases/run PROGRAM H6`.

**Cost.** To let other users mount a local store themselves, its owner must now open its data pool to them.

**Review.** The Rust test failed with the old mode put back.
