# F11. A snapshot keeps blocks that were written and deleted after it

State: mended

**How it showed.** A mount that had been writing wrote and deleted 400 MiB after a snapshot, and they stayed in the data pool.

**Cause.** A block counted as old if its id had been issued before the cut, and a busy client reserves hundreds ahead.

**Mend.** At its cut a rank notes in its ledger which ids are still reserved, and does not keep those for that snapshot. At first that left out a file that moved to another rank before it was deleted.
Now a rank that keeps a block whose id another has issued asks that one for its note, and keeps the block until it has the answer. Telling every rank would have put each session's ranges into every catalog.
The answer cannot go out of date: a cut never changes, no file moves between the cuts of one snapshot, and no rank retires while there is one.

**Test.** `a_snapshot_keeps_no_block_that_was_written_after_it_under_an_id_from_before` in
`crates/rankfs/tests/cluster/mount/snapshots.rs`, and the case `snapshot_keeps_what_was_written_after_it`. For files that moved, `snapshots::none_keeps_a_later_block_whose_id_another_rank_had_reserved_before_it`
in the simulator, and the case `snapshot_keeps_what_was_written_after_it_and_moved`. Both fail without the question. With an issuer that called every id unused, 12 of 300 seeds of `snapshots` failed, so those guard against a wrong answer.

**Cost.** The ledger has a new field and a new edit. It grows by a few ranges for each writing session and snapshot. Two new messages between ranks made the wire's version 6.

**Review.** Of the first part. The Rust test fails without the mend. By reading, the ids that were unused at the newest snapshot were unused at every older one too, so none of those loses a block.

**Review.** Of the second part, on real processes. The case fails on the old program and passes. Three writers moved and deleted files among three ranks for 70 s, while snapshots came and went and 15 holders were killed. All 1,263 files in the 20 snapshots left and in a backup read back right, the backup also after its restored files had been moved and deleted. At `abacfb2` a snapshot still kept the blocks of files that were deleted up to 2 s before it, though not 20 s before.
