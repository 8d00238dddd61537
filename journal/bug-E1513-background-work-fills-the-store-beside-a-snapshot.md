# E1513. Beside a snapshot, a drain, a pin or a quota's count fills the store

State: mended

**How it showed.** A drain of small files with two names took a store from 60% to its last byte, after which even `snapshot remove` hung. The count of 4 million files used up a reserve, and a pin filled a data pool that had its own disk.

**Found by.** A tester, which is a model, on real processes.

**Cause.** As in E23. Only the export of directories asked for room, and only in the metadata pool.

**Mend.** A drain's moves of single files now wait as an export does, and beside a snapshot both also wait while the data pool is short. A count waits beside a snapshot while the metadata pool is full. `status` says so.
At first a count waited whenever a migration would. A tester of the mend showed that its quota then bound nothing while jobs could still add files.

**Weighed.** Purges also add to the tables beside a snapshot. They do not wait, since they free the blocks of files that no snapshot has.

**Test.** The cases of E1513. The three that wait for room failed on `938540b6`.

**Cost.** Those waits.
