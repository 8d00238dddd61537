# E30. Beside a backup, a full Ceph cannot be emptied

State: mended

**How it showed.** A job filled Ceph, some time after a backup. Once a checkpoint had been written, `rm` of the job's file gave
ENOSPC, and `status` said to remove the snapshots, which is to give up every backup.

**Cause.** [E9](bug-E9-full-store-cannot-be-emptied.md)'s reserve was a fortieth of the pool's size. When the data pool has filled
the OSDs, the metadata pool's size is only what it holds, so a rank's share of the reserve came to about 50 bytes.

**Mend.** The reserve is at least a fortieth of what all the OSDs hold in three copies, up to 1 GiB.

**Test.** The case `full_ceph_beside_a_backup_cannot_be_emptied`, and
`a_small_pool_has_a_reserve_on_osds_that_another_has_filled` in `crates/store/src/rados/mod.rs`.

**Cost.** Each rank's tables may pass a small quota by 32 MiB. Beside a snapshot, deletions still stop once they have added a
rank's share to its tables.

**Review.** The Rust test fails without the mend. Ceph was filled with and without a snapshot, and a takeover and `rm` worked. A migration could still use the reserve up, which is [E23](bug-E23-migration-fills-the-reserve.md).
