# E38. A quiet rank keeps the packs of deleted small files

State: mended

**How it showed.** 2,500 small files were deleted, and their snapshot removed. All 143 MiB of their packs stayed.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Only a checkpoint frees them, and none was due until 32 MiB had been journaled or about 256 MiB of packs deleted, unless the store was short of room.

**Mend.** One is also due 30 s after a deletion that the sample has seen. A successor has not counted the deletions in the journal that it inherits, so it takes one after ten minutes. Either begins with the rank's next append, and an idle rank makes one each minute.

**Test.** `a_quiet_rank_frees_the_packs_of_deleted_files_even_if_its_predecessor_deleted_them` in `crates/database/tests/database/packs.rs`, and the case `quiet_rank_keeps_the_packs_of_deleted_files`. Both failed without the mend.

**Cost.** A rank on which files are deleted slowly takes more, and smaller, checkpoints: at most one more in 30 s. Not measured. The sample sees about one deletion in 8 MiB of packs, so less than that may wait for the next.

**Review.** Its case fails on the old program and passes. A holder that was killed just after 1,500 deletions left 91 MiB of packs. Its successor had 4 MiB after 602 s, with the other files whole and `rankfs check` content.
