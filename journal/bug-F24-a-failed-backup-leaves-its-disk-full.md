# F24. A backup that does not fit leaves its disk full

State: mended

**How it showed.** A backup failed with ENOSPC, and the objects that it had copied, whole or in part, stayed in its folder. The backup before it was unharmed.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** Only a backup that succeeded deleted what the folder's index does not name.

**Mend.** One that fails to copy does so too. Writing the index's draft is now part of copying, so a failure there also removes the new snapshot, which it used to leave.
What a killed backup leaves goes when the next one ends, either way.

**Test.** The case `failed_backup_leaves_its_disk_full`, which fails without the mend. A failure at the draft itself is not staged.

**Cost.** None: the next backup never reused those objects.

**Review.** On real processes, the case fails on the old program and passes on the new. A disk was then enlarged by 4 KiB at a time until a second backup fitted. Each of the 30 failures left the folder byte for byte as it was, and left no snapshot.
By reading, an index that is damaged or another cluster's stops the backup before anything is deleted.
