# F1202. Interrupted backups delete the folder's good ones

State: mended

**Found by** a tester (a model), with `recovery/interrupted-backups-delete-good-ones.py`.

**How it showed.** After 64 killed backups a folder had 1 of its 7, and no further backup could be made.

**Cause.** Each left its snapshot. Those counted as other folders' backups, for which this one made room.

**Mend.** A backup first leaves an empty file with its snapshot's name. The next one removes each such snapshot that no index has, before its own and again after it, since rank 0 may still be taking one for a killed command. The file's name also has a hash of the folder's path and inode number. A copy of the folder therefore removes nothing, which matters if the original has finished that backup since. Snapshots that earlier builds left must still be removed by hand.

**Test.** `the_next_backup_removes_the_snapshot_of_an_interrupted_one`, and `a_copy_of_a_folder_removes_no_snapshot_that_the_original_had_begun` against the mend itself.

**Cost.** One empty file in the folder while a backup runs.
