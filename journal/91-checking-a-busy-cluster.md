# Checking a cluster that is in use

**Problem.** `rankfs check` reads the rows a page at a time, so a link that is made between the page with a file's names and the page with its count looks like
damage. The check made four passes, and reported what all four had found in the same words. We had guessed that change never looks the same twice.
But with jobs that link and unlink 3,000 inputs, a file has "2 links, and 1 names" in one pass out of four, and so about a dozen have it in all four.

**Options.**
1. *More passes.* Each divides the false reports by four, but a larger cluster has more files to be unlucky, and a pass over a billion files is long.
2. *Read a snapshot.* That is the real answer, and it needs a cut across all ranks, which does not exist yet.
3. **Prove that the inode stood still.** Every change to an inode's names moves its ctime. So each finding now carries a digest of all that the rows say of its
   inode, the ctime included. If that is the same in three passes, nothing changed during the second, and what that pass found is true. This costs four bytes
   for each inode in the temporary files, and nothing in the rank. Later passes keep only the facts about inodes that are in question.

**It is not blind.** Damage to an inode at rest is reported however busy its neighbours are, and so is a row that cannot be read. An inode that looks wrong in
every pass and keeps changing is neither cleared nor condemned: the command says how many of those there were. The price is that a damaged file which is
being written all the time is now among them, where it used to be reported.

**Work under way** was the other false alarm, which we found by reading. A half-moved directory has some names on two ranks, so its files seem to have a name too many,
and they stand still. Such findings, and transactions whose coordinator exists, are now marked as unfinished. They count as damage only if they outlast
an eviction, and a migration only if no migration got any further between the last two passes. Before, any move that took over 55 s was called damage.
