# Every operation is written once, over rows

**Problem.** The starting design names one transaction mechanism for rename, link, unlink, rmdir and
migration, but leaves each operation to drive it. That is how CephFS came to have a 456-line rename and a
325-line rollback. Counting placements on paper: a rename touches two directories, the moved inode, the
replaced inode and a chain of ancestors, and each can be local or remote.

**Options** (compared on paper, before any code).
1. A stored state machine per cross-rank operation, as in TernFS. Clear, but a second copy of each
   operation's POSIX rules beside the local one.
2. Lock first, then read, in a global order. The order is known only after reading (the target's inode, the
   ancestors), so it needs restarts anyway, and holds locks across round trips.
3. **Optimistic.** An operation is a plain function over a view of rows. A row that is not at hand, because its
   block is cold or it is on another rank, aborts the function, which is run again when the row has come.
   What it read and wrote is then committed locally or, if any of it was remote, validated and locked by
   two-phase commit.

**Choice: 3.** One function per operation, whatever the placement; cold blocks, remote rows, locks, revokes
and absent clients are all the same "wait and run again". Deadlock is avoided by age (wait-die), not by order.

What followed from it, and where it departs from the starting design:
- **An inode is two rows,** `Core` and `Counts`. Link counts and directory times commute, so they are adjusted
  under a shared intent lock, and a path walk's cached permissions survive any traffic in the directory.
- **A participant adjusts counts when it commits,** and the reply waits for that. At first it did so with its vote,
  which showed readers changes that then aborted: see [42](42-counts-across-ranks.md).
- **No inode ranges to hand out.** An inode number is a journaled base plus the request's id, so a replay
  reproduces it by construction and a forged replay cannot choose one.
- **Readers are never parked behind an unsafe change.** They run at once, and the answer is held until what
  it saw is durable. A stream of writers cannot starve them.
- **No open or close reaches the rank.** Unlinked inodes queue up, and a census asks every session what it
  has open before they are purged, as in read-copy-update. A takeover has no open-file state to rebuild.
- **postcard, not prost.** Messages are rich enums, which prost turns into layers of optional fields to check
  by hand. The price is that fields are positional, so every format carries a version.
