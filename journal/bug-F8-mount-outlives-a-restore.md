# F8. A mount that outlives a restore keeps showing a tree that was undone

State: mended

**How it showed.** A mount that was forgotten during a restore carried on with the restored cluster, and listed a sealed tree as
it had been before.

**Cause.** What is sealed is cached for good, and nothing told a client that a restore had taken the seal back.

**Mend.** A client that is given a map of another generation fails every call from then on, with EIO, as one with a revoked
credential does. It drops its sealed pages, and the mount has the kernel drop the trees' names at its next check. Its handles,
locks and unwritten data all belong to the file system that was replaced, so it does not try to go on.

**Test.** `a_mount_that_outlives_a_restore_shows_nothing_of_a_seal_that_was_undone` in
`crates/rankfs/tests/cluster/mount/backups.rs`, and the case `mount_keeps_a_seal_that_a_restore_has_undone`.

**Cost.** Such a mount must be mounted again, as the guide always asked. Until it hears a monitor, and for 2 s after, the kernel
still shows what it has of sealed trees.

**Review.** The Rust test fails without the mend.
