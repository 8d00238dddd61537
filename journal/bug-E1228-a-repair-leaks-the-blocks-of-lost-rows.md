# E1228. Blocks that only lost rows named stay in the data pool

State: mended

**Found by** its authors, who are models. The guide admits it.

**How it showed.** After a repair that has lost rows of a table or a journal, the blocks of those files take up room, though no file has them. Nothing is lost or misread, but `check` does not verify them for a snapshot that still has them.

**Cause.** Their ids were only in those rows.

**Mend.** Only the lack of any row shows such a block. A repair reads the ranks at different moments, so it can miss a file that moves between two of them. A backup is one instant of all ranks, and the guide asks for one after each repair. So a repair that has lost rows leaves a note, and the next backup lists the pool (`admin/src/backup/orphans.rs`). It spares what its rows name, and every id that a session had reserved or that was issued later. Rank 0 frees the rest like any block, so they stay while any snapshot may have them, that backup's included, and `check` now verifies them for those.

**Weighed and not built.** Holding every rank for the search: a whole cluster would stand still to free some room. A snapshot of the repair's own: the cluster may be stopped.

**Review.** This mend brought [A1808](bug-A1808-a-slow-backup-frees-live-blocks.md). The same tester found that a backup which had begun before the repair took its note away. Now only one whose snapshot is later does. No case in CI shows that.

**Cost.** That one backup reads its rows twice, and lists the data pool. What an older build's repair has left goes only with the next such search, or a restore.

**Test.** `the_backup_after_a_repair_frees_the_blocks_that_only_lost_rows_named`.
