# A2364. A backup goes into its own file system

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** `rankfs backup /mnt/rankfs/backups` succeeded. That folder is lost with the pool, and cannot be read during a restore.

**Cause.** The rule was only a sentence of the help.

**Mend.** The mount is asked which cluster it shows, and this one's is refused. The same goes for `repair --aside`.

**Test.** `a_backup_into_its_own_file_system_is_refused`.
