# A6. A lost rename does not fail its file's `fsync`

State: mended

**How it showed.** A job renamed its open file, and an eviction lost that. Once a neighbour had synced, the job's `fsync` of the file succeeded.

**Cause.** Only the inodes in the request went on record, and a rename names only directories.

**Mend.** A change also touches the inode that it makes, and those that its names lead to. The mount says which those are, and otherwise the cache does.

**Test.** `a_lost_rename_is_told_to_its_file_and_keeps_that_from_being_overwritten` in `client/tests/machine/syncs.rs`, and the case `lost_rename_is_not_told_to_its_file`.

**Cost.** A look in the cache for each name that is removed or moved; not measured.

**Review.** The original case passes, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out.
