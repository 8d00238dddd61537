# C186. Calls that the kernel answers alone still find an old name

State: a limit of FUSE

**How it showed.** Staged as [C184](bug-C184-an-old-name-works-during-a-rename.md) is, `statx` succeeded by the old name with `AT_STATX_DONT_SYNC`, or with a mask of only `STATX_MNT_ID`. `truncate` and an `open` for writing of a directory gave EISDIR, and `chdir` and `O_DIRECTORY` of a file ENOTDIR. All should give ENOENT.

**Found by.** A tester who attacked the mend of C184.

**Cause.** The mount took all of these for calls that ask for attributes next, and so can be put right.

**Mend.** It now reads the flags and the mask of `statx`, and goes by the kind of what has left (`asks_for_attributes_next` in `mount/src/ops/moves.rs`). These calls hear the truth.

A tester of that mend found that an open file's old name with a slash at its end gave ENOTDIR. The kernel refuses by the kind and asks nothing more, so the mount now reads the path from the thread's memory, and tells
such a call the truth (`mount/src/process/paths.rs`). `a_trailing_slash_finds_an_open_files_old_name` failed until then.

**What is left.** The slash can also be at the end of a symbolic link's target. The call fails either way, with ENOTDIR for ENOENT. That is listed as a limit, and `a_slash_in_a_link_finds_an_open_files_old_name` is expected to fail.

**Test.** The cases `calls_that_the_kernel_answers_alone_find_a_directorys_old_name` and `calls_that_want_a_directory_find_an_open_files_old_name`, which fail without the mend. They share the staging of C184's case, which was moved into a function for that.

**Cost.** These calls now pay what C184 lists, and each look-up of such a name reads one more file of `/proc`.

**Review.** On real processes, both cases fail before the mend and pass with it. C184's case makes the same calls and demands the same as before. Of 22 more calls, 19 gave ENOENT. As the mend was at `7c23973`, `stat`, `open` and `chmod` of a file's old name with a trailing slash still gave ENOTDIR, as on the old program.

**Checked in the kernel's source.** `fuse_dentry_revalidate` leaves two answers: the old entry, which gives ENOTDIR, or its loss, which is C63. An attack on the mend found [C440](bug-C440-a-stranger-is-refused-at-an-old-name.md).

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
