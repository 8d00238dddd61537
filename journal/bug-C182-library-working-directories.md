# C182. The library enters a closed directory, and `rankfs_mkdirs` gives ESTALE

State: mended

**How it showed.** In a review of [C19](bug-C19-library-open-spins.md). In a working directory that had been purged, `rankfs_mkdirs` gave ESTALE where `rankfs_mkdir` gave ENOENT. And `rankfs_chdir` succeeded without the right to search the directory, though nothing inside could then be reached.

**Found by.** A reviewer of another mend.

**Cause.** The first call missed C19's mend. The second checked only the directories on the way.

**Mend.** Both now answer as Linux does (`client/src/paths.rs`, `capi/src/client.rs`).

**Test.** The case `library_gives_wrong_answers_about_working_directories`, in which both fail without the mend.

**Cost.** One more read for `rankfs_chdir`, mostly from the cache.

**Review.** On real processes, both calls of the case are wrong on the old program and right on the new. The change was read, and nothing else was tried.
