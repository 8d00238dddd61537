# E10. Deleting small files from a full data pool frees nothing

State: mended

**How it showed.** A third of the small files in a full data pool were deleted, and two minutes later no room had come back.

**Cause.** A pack is freed only after a checkpoint and a compaction have met the deletions, and neither looked at the data pool's
room. Half-empty packs could not be copied at all.

**Mend.** While a pool is short, any deletion that the sample sees sets off a checkpoint and a merge. Packs that are a third dead
are then emptied at once, the emptiest first, and only as many as the reserve has room for. A rank stops taking small files'
contents before its journal holds more than the pool has free.

**Test.** `a_few_deleted_small_files_make_room_in_a_full_data_pool_though_no_pack_is_empty` in
`crates/database/tests/database/full.rs`, and the case `deleted_small_files_stay_in_a_full_data_pool`.

**Cost.** More compaction while the data pool has under 128 MiB free. Not measured. The sample sees about one deletion for each 8
MiB, so less than that may wait for the next.

**Review.** Both Rust tests of the data pool fail without their mends, and the case passes.
