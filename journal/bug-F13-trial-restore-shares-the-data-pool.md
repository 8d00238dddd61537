# F13. A trial restore shares the data pool with the live cluster

State: mended

**How it showed.** A backup could be restored into a second metadata pool beside the first. Each file system would then delete
blocks that the other needs.

**Cause.** Nothing tied a data pool to one metadata pool.

**Mend.** A backup records where both pools lie, and so does each restore, in the data pool. A restore is refused if it has that
data pool and another metadata pool, while the recorded one still has its label.

**Test.** `a_second_metadata_pool_cannot_be_restored_beside_the_first_one_with_the_same_data_pool` in
`crates/rankfs/tests/cluster/mount/backups.rs`.

**Cost.** A trial needs a copy of the data pool. Pools are told apart by name, so one that was renamed since, or reached through a
bind mount, is not recognised.

**Review.** The Rust test fails without the mend.
