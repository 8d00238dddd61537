# F5. On the local store, `restore` hangs after it has erased most of the pool

State: mended

**How it showed.** With 8 or 16 ranks, a restore deleted the rank map and then never ended.

**Cause.** It blocked inside an async task. After 128 operations tokio wants such a task to yield, and defers its wakes until it
does.

**Mend.** The restore runs on a thread for blocking work. The other commands that block inside a task do a handful of operations
at most.

**Test.** `a_restore_erases_a_pool_of_many_objects` in `crates/rankfs/tests/cluster/mount/backups.rs`, and the cases
`restore_hangs_after_erasing_the_pool` and `restore_hangs_after_deleting_the_rank_map`.

**Cost.** None.

**Review.** A restore was killed at five points, from the label's deletion to the new map's creation. Each time the cluster
refused to start, and the next restore gave the whole tree.
