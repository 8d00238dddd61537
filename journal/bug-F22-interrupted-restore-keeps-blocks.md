# F22. After an interrupted restore, the old file system never frees its blocks

State: mended

**How it showed.** A restore was interrupted while it sealed, and the old file system was started again. With every file and snapshot removed, 220 of 1,500 blocks stayed. The guide said that the cluster would not start.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A holder spares whatever a later generation has sealed ([F12](bug-F12-restore-beside-a-running-server.md)), and could not know that this one would never begin.

**Mend.** A restore's claim in the data pool gets an outcome, by one guarded write. The restore confirms it before it erases anything. A server marks it as abandoned before its first deletion, and then disregards its seals. Whoever comes second gives way (`admin/src/backup/claims.rs`).
The restore also looks once more for running daemons. Closing the metadata pool before the sealing would have matched the guide, but one interruption would then cost a file system that is still whole.

**Test.** Three in `claims.rs`, and the case `interrupted_restore_keeps_blocks_for_good`. The case failed without the mend. The tests of F18 and F21 now delete a claim by `rm -r`, since the local store gives a rewritten object a folder.

**Cost.** A restore takes 2 s longer. A frozen holder that wakes amid the sealing can make it fail, with nothing erased. A server reads one small object before its first deletion. A restore that is interrupted just between its confirmation and its next write still leaves its seals.

**Review.** On real processes, the case fails on the old program and passes on the new. After two killed restores in a row, the old file system was whole and freed every block, on the local store and on RADOS, where the data pool was over its quota.
A restore was paused at its claim while the cluster ran, deleted and stopped. It then refused to erase, nothing was lost, and the next one worked (local store). In nine rounds on both stores, frozen holders woke during or after a restore, just after its snapshot had been removed. Two restores refused, and the others lost nothing; it was not checked that a deletion was pending each time.
The two changed tests delete the same claim as before.

**The case was later wrong.** It left 1,500 of 1,500 blocks, on `938540b6` too. It killed its mounts, and a purge waits ten minutes for a dead client's session. It now unmounts them, with the same limits, and no block stays.
