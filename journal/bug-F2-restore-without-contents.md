# F2. A backup whose contents are gone is restored over a healthy cluster

State: mended

**How it showed.** A copy of a backup's folder, whose snapshot the next backup had removed, was restored. The restore and `check`
both succeeded, and no file could be read.

**Cause.** Neither looked for blocks in the data pool.

**Mend.** Before it changes anything, a restore reads all of the backup's rows and asks the data pool for a byte of each block and
pack that they need. `--accept-lost-contents` leaves that out, for when no better backup is left. `check` looks for every block
too, and reads the file's rows again before it reports one. A backup into a copy of a folder no longer removes the original's
snapshot.

**Test.** `a_backup_whose_contents_are_gone_is_refused_and_check_finds_them_missing` and `a_backup_whose_pack_is_gone_is_refused`
in `crates/rankfs/tests/cluster/mount/backups.rs`, and the case `restore_without_contents_is_not_refused`.

**Cost.** One read for each block, 256 at a time for each rank, in a restore and in `check`, which also reads the inodes' rows
twice. Not measured. It finds objects that are missing or cut short, and not flipped bytes. The backup's index is at version 2.

**Review.** The test of a lost pack fails without the mend.
