# H10. A squashed client reads root's private files

State: mended

**How it showed.** A credential that squashes root guessed 64 inode numbers. It read a file of mode 0644 in a directory of mode 0700, a file that others may only write, and one that they may only run.

**Cause.** The rank judged by the file's own mode alone, and gave the extents to whoever could open the file in any way.

**Mend.** Root squash now confines, by the mechanism that a path does: whatever lies below a directory that only root may search is outside, unless it is a file for which the credential has a token. And a file of root's that no other user may read cannot be opened at all.

**Test.** `a_squashed_client_reads_nothing_that_only_root_could`.

**Cost.** On a squashed mount, root's files of mode 0711 or 0622 give EACCES. A machine that may run a file can read it. A writer that may not read could not compact, and would lose its writes once a chunk was crowded, so a refusal at the `open` is safer.
A job loses its working directory once root closes a directory above that. Each request without a token walks up to the root, which was not measured.

**Review.** Two ways round it were found and mended: [H14](bug-H14-removed-tree-leaves-its-closed-directory.md) and [H15](bug-H15-listing-gives-tokens-without-search.md). On a squashed mount, hard links out of a closed directory and across ranks, a removed working directory, and work on rank 1 while rank 0 was down gave what they gave before. The test fails without the mend.
