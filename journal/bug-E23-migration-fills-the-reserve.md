# E23. Beside a snapshot, one `pin` fills the store for good

State: mended

**How it showed.** Tables took 57% of the store, and a snapshot kept them. Their directory was pinned to another rank. The store filled to
its last byte, no journal could be written, and reads and `snapshot remove` hung. The balancer could do the same by itself.

**Cause.** What moves to another rank is stored again there, and the snapshot keeps the old rows. Ranks may write to the
[reserve](bug-E9-full-store-cannot-be-emptied.md), and only clients' changes were asked for room. A rename to another rank was
allowed too, and is judged by the room that its coordinator has used, which the moved file does not add to.

**Mend.** A migration waits while the metadata pool is full. Beside a snapshot it waits as soon as the pool has under about 256 MiB
and an eighth of the rank's tables free, since it moves faster than the store tells its room. `status` says so. In a full store with a snapshot, a rename that
would move a file to another rank gets ENOSPC.

**Test.** `a_migration_waits_while_a_snapshot_would_have_it_fill_the_store` and
`a_full_store_moves_no_file_to_another_rank_while_a_snapshot_would_keep_its_old_rows` in `crates/sim/tests/sim/snapshots.rs`, and the
case `migration_beside_a_snapshot_uses_the_reserve_up`, which fails without the mend.

**Cost.** `pin`, `spread`, the balancer and drains wait on such a store.

**Review.** Old handles misled the check of renames in both directions: [E26](bug-E26-full-store-judges-a-rename-by-its-handles.md). By reading only: a migration that waits freezes
nothing, so files can still be removed from a half-moved directory, and a drain goes on once there is room.
