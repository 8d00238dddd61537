# Letting go of a removed tree

**Problem.** A removed tree must last while any mount has it, and its space must come back afterwards. The mount cannot tell what jobs use: a working
directory or a cached page makes no request. All that it knows is which nodes the kernel has not yet forgotten. So each node holds the tree's top. But
the kernel forgets only when it is short of memory, and a machine that had once listed a tree would hold it for months.

**Options.** The first two were rejected on paper.

| | |
|---|---|
| Let cached names expire after some minutes | An expired name is not forgotten. It is only checked at its next use |
| `FUSE_NOTIFY_PRUNE` | It needs Linux 6.18 |
| **Invalidate the tree's names once it has been removed** | The kernel drops at once what nobody uses, and the rest when its last user has gone |

The mount reads each held top's attributes every two seconds, mostly from its cache. Journal 18's objection to invalidation does not apply, because no answer
depends on when it happens: the top's name is never cached, so the tree is gone from every path at once. Only its space waits.

**Two traps.** Invalidating the top alone is not enough. A job that stands in the tree keeps looking names up, and they stay cached after it has ended, and hold
their directories. So every name is invalidated, at every check. A job in a removed tree is therefore slower than it was.

An absent name holds its directory too, and it has no node, so the kernel never says whether it still has it. Once the directory itself has been
invalidated, there is no name left by which to reach all that is under it. The mount therefore notes the absent names that it has answered, up to 16,384 for
a tree, and invalidates those too. Past that bound a removed tree can stay until the machine is short of memory.

The test of publishing a new version fails without the hold (the tree goes from under a mount of it), without the invalidation, and without the absent names alone (the space never comes back).

**What is left.**
- An evicted client holds nothing, so its tree can be taken apart while its kernel still has a part. At its next check the mount finds that, and fails look-ups and opens with ESTALE.
  Until then, and through a descriptor that is open already, it could read a file that has since been changed under another name.
- A directory that a process entered before the seal holds nothing until some path leads through it again.
- An invalidation waits for the look-ups in its directory, on a thread of the mount's own process. If the mount is killed at just that moment, its process may not end
  until its connection is aborted. Dropping old pages for a lock has the same weakness.
