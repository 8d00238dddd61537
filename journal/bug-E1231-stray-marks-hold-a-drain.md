# E1231. A repaired rank cannot be drained, and `check` calls it clean

State: mended

**Found by** a tester (a model).

**How it showed.** 938540b6 had repaired a table in which a sealed file or directory lost its inode. `rank drain` of that rank never ended.

**Cause.** The new inode had no seal, and the old one's row of marks stayed. A move or a purge takes only the rows that the inode says it has. The present repair still did the same to a sealed tree's top.

**Mend.** The audit, and so `check` and every simulated run, demands that an inode knows of its marks. A repair deletes those of which it does not, also on a sound rank.

**Test.** `marks_that_their_inode_does_not_know_of_go`. By hand, on stores that 938540b6 had repaired, the drain hung in 2 of 2 runs before the mend, and ended in 3 of 3 after it.

**Cost.** The audit makes one more check for each mark. Not timed.
