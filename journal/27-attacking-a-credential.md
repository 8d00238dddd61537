# Attacking a credential

Path confinement, read-only and root squash had been written and never run. The tests in
`crates/rankfs/tests/cluster/access` speak the protocol by hand, know every inode number, and send each query and change
at each rank with every false `via` that we could think of. We expected an escape. None was found in confinement. What
broke was root squash, and honest work.

## What the attack found
| Fault | How we knew | Remedy |
|---|---|---|
| A squashed client could overwrite root's 0600 file | A raw `Write` succeeded | See below |
| A confined mount lost a file that is hard-linked in from outside | `ln f g; rm g; truncate f` gave EACCES | See below |
| A certificate with a limit from a later version was let in without that limit | Reading the code for version checks | Unknown fields refuse it |
| `Evict` named a client and had to be repeated, so it would evict a live client's next session too, without end | Writing the command | It spares later sessions |
| With few descriptors, idle sockets shut a monitor's door | The web listener took one more descriptor, and an older test failed | A failed accept drops the oldest handshake |

**Root squash.** A write checks no permission, because POSIX checks at `open` and a rank keeps no record of opens. That is
harmless while a client can claim to be root anyway. Checking every write would break the descriptor that outlives a
`chmod`. A squashed client can be any user but root, so only root's files need the check, and only they get it.

**Hard links.** A rank cannot list a file's names, so the client offers one as proof. It remembered only the latest, and
a lookup served from its cache did not refresh it, so unlinking that name locked the file away. We weighed:
- an index from inode to names, which is a row more for every link and a cross-rank write for most;
- remembering in the session what it has proved, which a takeover forgets and an unlink does not revoke;
- offering the last four names, refreshed by cache hits too. We chose this. It costs an unconfined client one comparison.

## What we left open, and why
A replay is judged by its session's write grants and not by its path. Judging it by path looked safer, but is wrong: while
a client is absent an administrator may move a directory above its grant, and the replay of an acknowledged change would
then be refused. The price is the 2 s window in `docs/security.md`.

The larger hole is not in the ranks. Every client's Ceph key opens the whole data pool, so confinement protects names,
attributes and tiny files, and not blocks. A RADOS namespace for each path would close it, but a block would have to
move whenever its file is renamed or linked across, which is the very way that results are published.

## Can the tests fail?
The first forged-replay test passed at once, and was weaker than it looked: the scene had just been written by another
client, so no grant could be earned anywhere outside, rightly or wrongly. It now waits that out. We then let a write through a
hard link earn a grant in the file's own directory, on purpose, and the test caught the escape: a file made in `/secret`.
