# E1903. A listing joins different files that had one number in turn

State: mended

**Found by.** A tester, which is a model, as a lead. A maintainer staged it.

**How it showed.** A file, another user's file and two symlinks were listed with one inode number, each with two links. All five names became one file. A source that is in use can give that, if it uses a number again while `find` runs.

**Cause.** Only the device and the number told which names belong together.

**Mend.** The kind, the owner and a symlink's target must agree too. Size and time may differ, since a file can grow between two of its names. So two files of one owner can still be joined: a listing has nothing that tells them from a file that grew. They have no contents yet, and `import --tree` parts them as it brings those.

**Cost.** Longer keys in the sort of names with several links. Not timed.

**Test.** `a_listing_keeps_files_apart_that_had_one_number_in_turn`, which failed before.
