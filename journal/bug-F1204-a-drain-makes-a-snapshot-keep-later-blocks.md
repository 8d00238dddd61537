# F1204. After a drain, a snapshot keeps blocks that were written after it

State: mended

**Found by** a tester (a model), with `ranks/a-drain-makes-a-snapshot-keep-later-blocks.py`.

**How it showed.** 600 files were written after a snapshot, their rank was drained, and they were deleted. 204 of their blocks stayed.

**Cause.** Only the rank that issued an id knows whether it was still unused at the cut. A retired one never answers.

**Mend.** The collector reads that from the ledger in the retired rank's part of the snapshot. Handing the sets to the heir would have needed a new kind of record, and would not have helped ranks that have retired already. If that ledger is damaged, the blocks stay until the snapshot goes.

**Test.** `a_drain_makes_no_snapshot_keep_later_blocks`.

**Cost.** The collector reads one more ledger for each retired rank's part. Not timed.
