# F11. A snapshot keeps blocks that were written and deleted after it

State: partly mended

**How it showed.** A mount that had been writing wrote and deleted 400 MiB after a snapshot, and they stayed in the data pool.

**Cause.** A block counted as old if its id had been issued before the cut, and a busy client reserves hundreds ahead.

**Mend.** At its cut a rank notes in its ledger which ids are still reserved, and does not keep those for that snapshot. What is
left: if such a file moves to another rank before it is deleted, that rank does not know, and keeps the block until the snapshot
goes. Telling every rank would put each session's ranges into every catalog.

**Test.** `a_snapshot_keeps_no_block_that_was_written_after_it_under_an_id_from_before` in
`crates/rankfs/tests/cluster/mount/snapshots.rs`, and the case `snapshot_keeps_what_was_written_after_it`. The case `snapshot_keeps_what_was_written_after_it_and_moved` shows what is left.

**Cost.** The ledger has a new field and a new edit. It grows by a few ranges for each writing session and snapshot.

**Review.** The Rust test fails without the mend.

**Review.** By reading, the ids that were unused at the newest snapshot were unused at every older one too, so none of those loses a block. No mend was
tried for what is left. It costs only room: for each snapshot, at most the ids that sessions had reserved.
