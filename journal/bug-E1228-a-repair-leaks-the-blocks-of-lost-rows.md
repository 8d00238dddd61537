# E1228. Blocks that only lost rows named stay in the data pool

State: open

**Found by** its authors, who are models. The guide admits it.

**How it showed.** After a repair that has lost rows of a table or a journal, the blocks of those files take up room, though no file has them. Nothing is lost or misread, but `check` does not verify them for a snapshot that still has them.

**Cause.** Their ids were only in those rows.

**Mend.** None. Only the lack of any row shows such a block. A repair reads the ranks that it does not hold at different moments, so it can miss a file that moves between two of them, and would then delete that file's contents. A restore has one instant of all ranks, and so does free them ([F1208](bug-F1208-a-restore-leaks-what-came-later.md)). The same search from a snapshot would be sound, and was not built.

**Test.** `a_repair_frees_the_blocks_that_only_lost_rows_named`, which is expected to fail.
