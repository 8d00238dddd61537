# C82. A confined mount is refused a removed directory that it has open

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), so an open directory no longer has to tell a removal from a lost making: it lists as empty until the stop, and gives EIO afterwards (`removed_directory_lists_as_empty_after_an_eviction_until_a_loss`). The extended attributes are [C181](bug-C181-xattrs-of-a-purged-directory.md). What follows is how it was mended before that.

**How it showed.** In seed 156019 of [journal 156](156-an-outside-check-after-the-second-mends.md), a job on a confined mount had a directory open. That was removed, and then its parent. After a takeover, six calls on the descriptor gave EACCES, where a disk shows an empty directory.
The program from before the second mends does the same.

**Cause.** The rank decides whether a directory is inside a credential's path by climbing its parents (`namespace/src/access/confine.rs`), and only files have tokens. The climb fails once the parent has been purged.

**Mend.** A mount keeps each removed directory that its kernel has above an open one from being purged (`mount/src/kernel/unlinked.rs`). If the way up is lost all the same, the rank answers as it does for a directory that has been purged, and so shows nothing new.

An open directory takes that answer for an empty listing (`client/src/file/directory.rs`). A directory whose making was lost gives the same one, so it stays an error if the client has lost anything since the opening. `listxattr` is answered as in [C181](bug-C181-xattrs-of-a-purged-directory.md).

**What is left.** ESTALE after such a loss, and for the extended attributes of a directory that had some, as in C181.

**Test.** The cases `confined_mount_is_refused_a_removed_directory_after_a_takeover`, `limited_mount_is_refused_a_directory_that_was_moved_and_removed` and `directory_that_was_moved_and_removed_cannot_be_listed`, which fail without the mend. `directory_that_was_moved_and_removed_loses_its_extended_attributes` is expected to fail.
Those that move the directory could take an early count of inodes for the purge, and so pass without the mend. They now first wait until the count has risen.

**Cost.** A pass over the open directories and their parents at each census. Not measured.

**Review.** On real processes, the case of the listing fails on the old program and passes on the new. The other two pass on both, since their mend is older. Living directories were kept open on confined, squashed and plain mounts through moves, the removal of their old parents, a takeover and a freeze of 15 s. None ever listed as empty or without its extended attribute. A lost making was not staged.
