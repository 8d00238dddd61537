# C82. A confined mount is refused a removed directory that it has open

State: partly mended

**How it showed.** In seed 156019 of [journal 156](156-an-outside-check-after-the-second-mends.md), a job on a confined mount had a directory open. That was removed, and then its parent. After a takeover, six calls on the descriptor gave EACCES, where a disk shows an empty directory.
The program from before the second mends does the same.

**Cause.** The rank decides whether a directory is inside a credential's path by climbing its parents (`namespace/src/access/confine.rs`), and only files have tokens. The climb fails once the parent has been purged.

**Mend.** A mount keeps each removed directory that its kernel has above an open one from being purged (`mount/src/kernel/unlinked.rs`). If the way up is lost all the same, the rank answers as it does for a directory that has been purged, and so shows nothing new.

**What is left.** That second answer, if the directory was moved before its removal, or is open only through the library. `fstat` and look-ups are then right, but a listing or `listxattr` gives ESTALE.
To take that error for an empty listing would also empty a directory whose making was lost.

**Test.** The cases `confined_mount_is_refused_a_removed_directory_after_a_takeover` and `limited_mount_is_refused_a_directory_that_was_moved_and_removed`, which fail without the mend. `directory_that_was_moved_and_removed_cannot_be_listed` is expected to fail.

**Cost.** A pass over the open directories and their parents at each census. Not measured.
