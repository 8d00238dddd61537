# E1212. A repair of one block throws away sound bytes in it and beside it

State: mended

**Found by** a tester (a model), with `recovery/repair-drops-sound-bytes.py`.

**How it showed.** A file had 200,000 bytes in a block, and a synced append of 3,000. For 16 bad bytes in the block, the repair reported the file as wholly lost.

**Cause.** The plan has no inline bytes, so a chunk that was rewritten kept only its other blocks. And a block counted as one piece, though each 16 KiB of it is verified by itself.

**Mend.** An extent is clipped to its block's sound segments, and a rewritten chunk gets its inline bytes back from the journal, a table or a pack. `check` asks only for the segments that extents use. A reader whose fetch meets damage asks again segment by segment, so it gets EIO only for the bad ones. A server's cached pages of a damaged pack are saved as its cached rows were. A damaged block that nothing uses any more is freed, where it used to stay for ever.

**Test.** `all_is_kept_or_told_of_a_block_stopped` and `_serving`, `all_is_kept_or_told_of_a_pack_serving`, and `a_damaged_block_goes_once_nothing_uses_it`.

**Cost.** Where such a chunk has inline bytes, its rank is read once more while it is paused.
