# F21. With the rank map lost too, a restore still gives inode numbers again

State: mended

**How it showed.** The data pool's record of the last restore and `rank-map` were both deleted. The next restore began the same generation again, and a new file got a number that another had had.

**Found by.** A reviewer of [F18](bug-F18-generation-comes-twice.md), by reading, and then on real processes.

**Cause.** The restore asked for the map as a monitor loads it, which fails if its first copy is lost. That is just when a restore is needed.

**Mend.** It takes the later generation of whichever copies can be read. A reviewer then deleted both, so it also goes by the names of the ranks' journals. If the newest claim is lost with the whole metadata pool, nothing is left to tell.

**Test.** `no_generation_comes_twice_though_the_rank_map_is_lost_too` in `crates/rankfs/tests/cluster/mount/backups.rs`. It failed without the mend. The one after it deletes both copies, which the reviewer saw fail on real processes.

**Cost.** A restore lists the metadata pool once more.

**Review.** On real processes, with the record of the generation deleted. With either copy of the map deleted, or the first cut short, each restore gave new inode numbers. The old program repeated them if the first was harmed. At `abacfb2`, with both copies and the record deleted, a number still came twice.
