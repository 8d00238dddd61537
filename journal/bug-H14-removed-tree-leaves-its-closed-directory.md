# H14. A removed sealed tree is no longer behind its closed directory

State: mended

**How it showed.** Root sealed a tree in a directory of mode 0700, and removed it while a job still held it. A credential that
squashes root then got the extents of its files by their inode numbers, which [H10](bug-H10-squashed-client-reads-roots-files.md) forbids.

**Cause.** A removed tree hangs in the root, under a hidden name that kept its old path but not the modes on that path.

**Mend.** The hidden name also says whether only root could search one of those directories. Other removed trees stay open.

**Test.** `a_removed_sealed_tree_stays_closed_or_open_to_a_squashed_client`.

**Cost.** One byte in that name.

**Review.** Somebody else read it for a top that is itself closed, a look-up of the hidden name, a shadow of it, and an orphan whose directory has gone, and found no way in.
