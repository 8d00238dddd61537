# H11. A file's token opens a directory outside the path

State: mended

**How it showed.** A confined credential got a file's token with an early reply that a crash then lost. It made a directory under the same request number, and so the same inode number. After root had moved that out of the path, the token still opened it.

**Cause.** The rank took any inode that had a token for a file.

**Mend.** A token counts only if the inode is not a directory.

**Test.** `cases/run PROGRAM H11`.

**Cost.** None that was measured.

**Review.** Somebody else read each use of a token. One is bound to its credential, and to its snapshot if it has one, and a number that is used again goes to the same session, which gets a token for any file that it makes anyway. The case passed.
