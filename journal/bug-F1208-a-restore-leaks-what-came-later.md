# F1208. A restore leaves all that was written after its backup in the data pool, for ever

State: mended

**Found by** its authors, who are models. The guide admitted it.

**How it showed.** No command gave that space back. The same went for the packs that only older backups had.

**Cause.** Only what a durable record has declared garbage is deleted, and those records were erased with the rest.

**Mend.** A restore lists the data pool once, and stores the names of the blocks and packs that its backup does not name. Rank 0 deletes those once `restored` has been removed, since other backups need them until then. Telling such blocks by their ids alone would have needed no set of all ids in memory, but covers no pack, and misses what an earlier restore or repair has left.

**Test.** `what_was_written_after_a_backup_goes_with_the_restores_snapshot`, the end of each `every_backup_outlasts_random_history_N`, and `a_holder_from_before_a_restore_leaves_its_leftovers_alone`.

**Cost.** One listing of the data pool for each restore, which already looks for and seals each object that it needs. With 750 blocks, on a busy machine, it took 4.14, 4.30 and 4.22 s, against 4.21, 3.96 and 3.85. A large pool was not measured. It needs memory for a bit for each id, in words of 64, and for the leftovers' names. What restores by older builds have left goes only with the next one.
