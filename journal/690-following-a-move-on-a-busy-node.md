# Following a move on a busy node

**Problem.** The kernel answers `..` from its own tree, and hangs mounts on it. When another node moves a directory, only a look-up at the new place moves the kernel's entry.
For that, `__d_unalias` tries the old parent's lock and the mount's lock for renames, and gives ESTALE if either is taken or has a queue. Jobs hold both for whole trips to a rank.
The mount tried five times in 0.23 s, and then let the walk go on in the old tree. Beside three jobs that made and removed files, a tester's `> ../summary` overwrote the wrong file in 39 rounds of 40
([C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md)). There are two questions: how to make the move succeed, and what to do when it cannot.

## Making it succeed
All but the last were rejected on paper.

| Option | |
|---|---|
| More tries | A lock with a queue is never free, since it passes from one waiter to the next |
| The helper renames the entry, as it does a bound file's ([412](412-moving-a-bound-entry.md)) | That waits its turn, so it would always succeed. But it needs a path to the old parent, which may have been removed, and a writable mount. And it would hold the lock for renames while it waited behind a dead rank |
| The helper holds the old parent's lock shared, by a look-up that is left unanswered | A try also fails while a writer waits |
| Hold changes back as they reach the mount | They have their locks by then |
| **Hold them at the checks of their walks** | Chosen. A walk's check holds no lock, and every change by a path makes one |

A *pause* begins when the helper's walk gives ESTALE. It holds the walks through the old parent that may change something, and all renames between directories. After 0.1 s it also covers the directory above, since `chmod` of the old parent checks only that.
The helper tries again at a quarter of the pause's age, 20 ms at most.

A holder may be stuck, and then the pause is in vain. The mount cannot see the queue, but each change that reaches it shows that the lock has changed hands. So a pause ends when none has come for 0.5 s, or after 3 s, and then there is none for 2 s.
A caller that needs the move waits for the next. Any other goes on. Such a caller waits for as long as the queue takes over 3 s to drain, or a loop of `fchmod`, which makes no walk, keeps the lock.

## When it cannot
The new place may be outside the mount, or too deep for a path, or the directory may be gone. No request says that a step is `..`.

| Option | |
|---|---|
| Refuse every walk that begins there | A job would lose its own files, and every job would stop while a rank above it is down |
| Read the call's path, as before | It misses a `..` in a symbolic link, and any call by io_uring |
| **Watch the thread** | Chosen. If it passes the check of a doubtful directory, and its next request in that call is about the kernel's parent of that, it has climbed |

The verdict is then given at the parent, by asking the parent's rank, which that walk needs anyway. So a job below a dead rank pays only a read of `/proc`. The path is still read, for calls that end at `..` with no further request.

**A removed directory** keeps its `..` on a disk, and it is common for another node to clean up under a job. The first version refused all of those. The rank's row has the last parent, so a new query gives it.
That row is purged seconds later, so a mount claims a removed directory that a process is in, asks at that census, and lets go. My first try held it until somebody climbed, which an old case of purging caught. To ask about every removed directory that the kernel knows would have cost a request for each, on each node.

## What went wrong on the way
- **I first let a failed try fall back to a second node id,** as before, unless the directory had mounts or a lock. Under the new condition `busy`, three old cases failed: `getcwd` showed an alias, and a locked directory further down gave ESTALE, having no walk left.
  Now every second walk waits for the helper.
- **I took each newly held thread for a sign of progress,** and held readers too. A tester stopped a whole node for 30 s with that ([C3217](bug-C3217-a-pause-holds-up-bystanders.md)).
- **I thought that a new name under the same parent needed no doubt,** since it takes no lock. A swap showed otherwise ([H3215](bug-H3215-a-swap-strips-a-bind.md)).
- **A thread's own next check used to confirm its try.** But a second walk can begin in that very directory. So the helper confirms it, by a look-up that revalidates.
- **The random jobs found [H3211](bug-H3211-an-older-entry-lacks-the-bind.md)** in their first run, at step 285 of 300. No case had moved a directory back to a parent that still had its older entry.

## Figures
The tester's scripts, once each on a busy machine, with a debug build. The old figures are the tester's own.

| | `425f5d2b` | Now |
|---|---|---|
| Rounds in which the old parent's file was overwritten | 39 of 40 | 0 of 10, and no write was refused |
| Rounds in which a read-only input was overwritten | 40 of 40 | 0 of 10 |
| Failed reads by the new path | 400 of 400 | 0 of 100 |

No speed was measured. The budgets of trips and of reads of `/proc` in `cases/names/call_costs.py` are unchanged.
