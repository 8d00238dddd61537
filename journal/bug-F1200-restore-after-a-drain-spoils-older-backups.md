# F1200. After a drain, a restore destroys the contents of older backups

State: mended

**Found by** a tester (a model), with `recovery/restore-after-a-drain-destroys-older-backups.py`.

**How it showed.** Back up, delete a large file on rank 1, back up, drain rank 1, back up. Within 20 s of restoring the last backup, the file's blocks were deleted, and the first backup was refused. That is [F1](bug-F1-restore-spoils-other-backups.md) again, brought back by the mend of [F571](bug-F571-a-snapshot-blocks-a-drain.md).

**Cause.** A drain leaves freed blocks to the heir with the first snapshot that lacks them, and the collector kept them only for lower ids. `restored` has the highest id of all, though it stands for the oldest backups too.

**Mend.** The collector has one rule for `restored`: it keeps every block of an earlier generation, whatever a cut, a drain or a list of unused ids says.

**Test.** `a_restore_after_a_drain_keeps_what_older_backups_need`. And `every_backup_outlasts_random_history_N`, which upgrades a release's store, takes random writes, removals, moves, backups, drains, schedules and restores, and looks after each step for all that any backup needs.

**Cost.** Blocks of earlier generations stay until `restored` is removed.
