# F267. The next backup spoils yesterday's copy of the folder

State: mended

**How it showed.** A folder was copied, a file deleted, and the next backup made. `restore` refused the copy, as the block of that file was gone.

**Cause.** A folder had one backup, and one snapshot.

**Mend.** See [184](184-a-folder-keeps-several-backups.md).

**Test.** `yesterdays_copy_of_a_folder_restores_and_so_does_each_backup_that_the_folder_keeps`, and two more beside it.

**Cost.** Deleted contents stay for longer.
