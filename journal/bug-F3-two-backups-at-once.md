# F3. Two backups at once both succeed, and leave none

State: mended

**How it showed.** A slow backup was overtaken by the next one into the same folder. Both succeeded, and the folder could not be
restored.

**Cause.** Each deleted the objects that its own index did not name.

**Mend.** A backup locks a file in the folder from before it reads the index until it ends, and a restore shares that lock.
Whoever comes second fails at once.

**Test.** `a_backup_leaves_a_folder_alone_that_another_is_using_and_spares_the_snapshot_of_one_that_it_was_copied_from` in
`crates/rankfs/tests/cluster/mount/backups.rs`, and the case `two_backups_at_once_leave_none`.

**Cost.** The folder must be on a file system that has `flock`.

**Review.** The Rust test fails without the mend.
