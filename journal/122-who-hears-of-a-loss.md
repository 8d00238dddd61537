# 122. Who hears of a loss

Two defects that [112](112-checking-steps-1-to-3.md) left open. In both, an evicted client told a job that all was well.

## A lost change was reported to one sync
A rank's loss was one flag, and the first sync took it. On a mount that may be a stranger's, and then the `fsync` of the directory in which the change was lost succeeded.

| Option | |
|---|---|
| Tell each descriptor that was open at the loss, as Linux does for write-back errors | Jobs open a directory just before they sync it, so none is open |
| Fail every sync on the mount until it is mounted again | Right, but one eviction would end the node's use |
| Keep the loss for each inode that the change touched, until that is synced | Mends the case that was seen. But two jobs that share an output directory would still take it from each other |
| **The same, and go on failing that inode's syncs for a minute after the first** | Jobs that an eviction held up go on together, so they sync together |

Nothing says whose a sync is: one process renames and another runs `sync`. So a job that syncs over a minute after a neighbour on its node has been told about the same directory hears nothing, as on a local disk.
The records are bounded: beyond 65,536, inodes share them, so a sync may fail needlessly but none succeeds wrongly. The rank's first sync still hears, as does the next sync of everything.

## A lock that was already lost
The grant can reach a client after its eviction in two ways: in the tombstone, or from a socket in which it lay while the client slept. A rank evicts nobody whose lease still runs.
So a lock call now returns at once if the lease runs, which costs nothing, and otherwise asks the rank once more and so learns of the eviction.
The machine still reports the change's true outcome, since others may have been refused because of it.
