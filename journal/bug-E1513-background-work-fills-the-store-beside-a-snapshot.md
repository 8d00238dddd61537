# E1513. Beside a snapshot, a drain, a pin or a quota's count fills the store

State: mended

**How it showed.** A drain of small files with two names took a store from 60% to its last byte, after which even `snapshot remove` hung. The count of 4 million files used up a reserve, and a pin filled a data pool that had its own disk.

**Found by.** A tester, which is a model, on real processes.

**Cause.** As in E23. Only the export of directories asked for room, and only in the metadata pool.

**Mend.** A drain's moves of single files and a count now wait as an export does. Beside a snapshot all three also wait while the data pool is short. `status` says so.

**Weighed.** Purges also add to the tables beside a snapshot. They do not wait, since they free the blocks of files that no snapshot has.

**Test.** The three cases of E1513, which failed on `938540b6`.

**Cost.** On a store with under about 256 MiB of room and a snapshot, `quota set` waits.
