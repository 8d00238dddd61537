# F18. With one small object lost, a restore gives inode numbers and block ids again

State: mended

**How it showed.** By reading: the data pool has an object for each restore, and the next generation was the first that had none. With
one of them lost, a restore began a generation that had been used.

**Cause.** Nothing else was asked.

**Mend.** The next generation is above every such object, the backup's own generation, and that of the rank map which is replaced.

**Test.** `no_generation_comes_twice_though_the_data_pool_has_lost_its_record_of_one` in `crates/rankfs/tests/cluster/mount/backups.rs`.

**Cost.** A restore reads 63 small objects. If the newest of them is lost together with the metadata pool, nothing is left to tell.
