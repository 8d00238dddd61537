# F1. Restoring one backup destroys the contents of the others

State: mended

**How it showed.** Monday's and Tuesday's backups lay in folders of their own. After Tuesday's was restored, Monday's files could
not be read. A newer backup lost its contents too, once the restored one was replaced.

**Cause.** A restore kept only the backup's own snapshot, which held only that backup's blocks, and which the next backup to the
same folder removed.

**Mend.** Nothing in a backup says which others exist, and the metadata pool may be lost. So the snapshot `restored` keeps every
block from before the restore, whenever it was freed. It has a new id, so only the administrator removes it.

**Test.** `older_and_newer_backups_outlast_the_restore_of_another_and_its_replacement` in
`crates/rankfs/tests/cluster/mount/backups.rs`, and the case `restoring_one_backup_destroys_the_one_before`.

**Cost.** After a restore, older blocks are not freed until `restored` is removed by hand. The restore says so.

**Review.** Backups were restored newer after older and older after newer, one of them twice running, and with ranks that had been
added and drained. A newer backup had blocks under ids that were only reserved in the older one. Every file was whole.
