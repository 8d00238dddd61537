# A seal is one record, and a change beats an unfinished one

**Problem.** The kernel cannot be made to give back a name that it has cached ([journal 18](18-kernel-caching.md)), so a mount can let it keep only what never changes.
A tree of a million files, on several ranks, has to become immutable all at once, through any crash. Its files are often hard links into a
package cache, so they have other names, and one file can be in many trees.

**Options.** Only the last was built.

| | |
|---|---|
| A flag on the top alone, which each change looks for by climbing | It adds a climb to every change. A file's other names do not lead through the top at all |
| Refuse writers first, then flag each inode, and undo the flags if anything fails | This was the plan. A crash leaves half a tree refusing writes until somebody finishes the undo, which is a second walk that has to be just as reliable |
| The same, but the attempt ends with the sealer's session | No undo, but a dead sealer still refuses other people's writes for 45 s, and every change that meets a flag must ask whether a session lives |
| **Marks that mean nothing until the top says so** | A mark names its seal and the top. Publishing writes one row. A change that meets an unpublished mark deletes the top's own mark in the same transaction |

With the last, an unfinished seal refuses nobody, so it needs no owner and no end. The cost falls on the first change to each marked inode after a failed attempt: it is
answered only when safe, and it needs the rank of the top. Changes to unmarked inodes read nothing more than before, since the flag is in the inode's core.

**The client walks, and is not trusted.** A walk by the ranks would have needed stored cursors and a way to report progress across ranks. Instead a rank marks a directory only if its
parent is marked, and calls it complete only if its subdirectories are. The walk is an ordinary `async` function over a small trait, so the simulator runs the one that ships.

**A hole that I found by reading.** The first version let any directory below a marked one be marked, the top included. A hostile owner could void a seal by changing a file, move
the top below one of its own old subdirectories, mark it again under the same id, and publish a tree whose other directories still said that they were complete. The top can now get its mark only from a new attempt.

**A compaction is a change.** The plan exempted it, since it keeps the bytes. But a rank never sees the bytes, so that would have let any client rewrite a sealed file. The price is that the
compaction of a file that was just written can void a seal, so the library tries a second time before it reports a change.

**The census of writers is a courtesy.** The tree is safe without it, since the rank refuses each commit. It is there so that a writer does not learn of the seal only at its `close`. Every rank takes one, since a
writer may have a session only where its file used to be. So a seal needs all ranks to be up, and waits for a dead client's eviction. A limited credential must show a token for each file that it claims, or it could stop anybody's seal.

**Reading.** One query gives a directory's names, attributes and link targets, with no capability and no read grant. My first version cached a page as the first scan left it. A scan stops at a cold block, so a
rank would have sent a short or empty page to every client for good. A test with a client that is cut off found that, and the rank now fills the page first.

**Measured,** once each, with a debug build on a machine whose load was over 200, so the times are only bounds.

| | |
|---|---|
| Sealing 97,000 names in 2,000 directories on two ranks | 7.5 s |
| Requests of a cold client in `bench imports`, with 200 clients | 36 sealed, and about 217 unsealed during the upgrade |
| First seed of `--jobs sealing` that notices a planted breach | 1 if a change does not void a seal, 13 if a write ignores marks, 3 if a held tree is freed |

**What is left.** A file can be in 1,024 sealed trees. The marks of an abandoned attempt stay until their inodes are changed or sealed again. Small subdirectories are not packed into their parent's page.
