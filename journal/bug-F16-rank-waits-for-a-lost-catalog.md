# F16. A rank waits for a catalog that was lost, and frees no more blocks

State: mended

**How it showed.** In the simulator, rank 0 changed the catalog of snapshots, prepared a rename with rank 1, and died before its
journal had either. The administrator did not ask again. Rank 1 then deleted no freed block.

**Cause.** A `Prepare` says which version of the catalog its coordinator knows of, and the participant deletes nothing until it has
that one. Rank 0 named a version that was not durable.

**Mend.** Until its last change to the catalog is durable, rank 0 names the version before. Nothing is done about a catalog before
then, so no snapshot can be missed.

**Test.** `a_rank_goes_on_freeing_blocks_though_rank_0_loses_a_change_of_the_catalog` in `crates/sim/tests/sim/snapshots.rs`.

**Cost.** None.

**Review.** The test fails without the mend. It was read for two changes of the catalog that are undurable at once, and for a change that a successor adopts from a witness. No fault was found.
