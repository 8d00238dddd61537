# 255. Where a tree's time goes

**The problem.** Journals [210](210-caching-hard-linked-files.md) to [212](212-scanning-ahead.md) cut requests and gained little time, and nobody had traced why `cp -al` took 4 ms a link.
I logged every request of the kernel's and every message, with its time, in a build that was not kept. The tree is Python's library, of 1,347 files in 93 directories, five levels down and as an ordinary user. Each stage ran on another mount than the one before.

| | Trips | Of which checks of directories and `stat`s | Waits for the rank |
|---|---|---|---|
| `tar -x`, a file | 18 | 6.6 | 2.1 |
| Reading it | 20 | 14 | 0.3 |
| `cp -al` | 48 | 40 | 1.5 |
| `rm -r`, a name | 6.5 | 2.7 | 1.2 |
| A scan, a task | 74 | 46 | 0.3 |
| `micromamba create`, a file | 170 | 126 | 3.3 |

A trip took 20 to 25 µs while a follower served it, and 50 to 60 otherwise. A query took 300 µs, and a change 400 to 700, with its witness.
So a link was 48 trips and one change. Most of those trips were checks of directories that had been listed, which [are not lent](220-lending-directories-to-the-kernel.md). That is a matter for loans. The log also showed five costs elsewhere.

## What each change gained
Times are from the log, inside the mount, on three cores of a machine at a load of 60 to 150. Each row touches other calls than the rest, so they do not mix.

| Change | Measure | Before | After |
|---|---|---|---|
| **A claim to pages waits up to 20 ms for another message,** and so does an idle release | An `open` | 180 µs | 50 µs |
| **A plain write's call is read with no other thread** | A new file's first write, with 16 writers | 570 µs | 95 µs |
| **A directory's counts are asked for again after 30 ms,** and then twice as late each time, in place of 2 s | All checks while the tree is read | 0.75 s | 0.39 s |
| **Wide runs** of 65,536 inode numbers are given back too, after 24 revokes | Revokes in `rm -r` of 1,000 task directories that three nodes had cached | 685 | 207 |
| | Capabilities revoked for 10,000 | 10,800 | 2,290 |
| **A remover of whole branches gets each next one as a subtree** | Changes in that `rm` of 1,000 that waited for the store | 197 | 69 |
| | The same for Python's library and its links | 48 | 40 |
| **A remover's page of attributes begins with the name that it wants** | Look-ups in removing those | 211 | 161 |

**Claims.** Every `open` of a cached file sent a packet and woke the rank, and another five seconds later. No counter showed those, since they get no answer. A claim needs only to precede the answer to a revoke, so it now leaves before the next message of any kind.
To the rank that is a slow network, which the protocol already allows for. If another node writes within those 20 ms, its recall follows its revoke, where the two ran side by side.

**Counts.** A first answer in a directory precedes its read grant and cannot be cached. The mount took that for a directory that keeps changing, and for two seconds read the caller's stack at every check, at 110 to 160 µs each. A directory that really keeps changing now costs each node six more queries, once.

**Wide runs.** Task directories are made in one order and removed in that of their hashes, so eight revokes seldom fell in one narrow run in time. The price is that a node may give back more that it still wants.

**Branches.** [Journal 232](232-intents-for-sweeps-only.md) made a sweep earn each branch by a quarter of its directories. Now a session that has just removed three subdirectories of one directory gets the next with its first removal there.
If it then dies with the holder and its witness, it locks that one branch, from which it was already removing.

## Not built
| Idea | Why not |
|---|---|
| Intents for the directories that a remover fetches ahead | It would save the last 69 waits, but lock strangers' directories again, which 232 had ended |
| The same rule for `cp -al`, which still waits 40 times | Nothing tells it from a task that links its inputs |
| Attributes with a look-up's answer | One trip in four to twelve. A file that is open, or held with `O_PATH`, could then be stale, and the kernel marks attributes as valid before it has copied them |
| Listing a task's directory, so that no create needs a look-up | About 6 of a task's 85 requests, and a hundredth of its time |
| Namesakes across groups of tasks | 0.08 s of a scan's 2.8 |
| Dropping only the oldest read grants | A scan of 10,000 directories by hash makes 9,000 queries to refill its cache, which is under a tenth of its time |

## Against the peers
**The aim of twice the best peer is missed at every stage.** These are seconds on eight cores of a virtual machine that ran nothing else. But its other 24 were at loads of 140 to 420, and that slowed these cores too:
the old build with its log, at a load of 67, took 4.9, 3.1, 4.9, 2.6, 2.8, 1.9 and 6.1 s for the first seven rows. So differences of under a factor of two between builds show nothing.
rankfs had one rank on RADOS, and no link-time optimisation. The stages are those of `rankfs bench trees`, driven by a script. "After" also has [251](251-starts-that-end.md) and [252](252-a-short-way-for-repeated-requests.md). The peers keep their shipped caches, which may be stale.

| All stores in memory | Before | After | MooseFS | JuiceFS | ceph-fuse |
|---|---|---|---|---|---|
| Unpack | 5.7 | 4.1, 5.9 | 5.0, 5.2 | 6.5, 4.9 | 7.0 |
| Read | 3.0 | 1.2, 1.9 | 2.1, 1.9 | 2.4, 1.9 | 7.0 |
| Link | 6.3 | 4.1, 5.3 | 2.0, 1.7 | 2.1, 1.5 | 13.0 |
| Remove both | 4.3 | 3.3, 4.6 | 1.2, 0.8 | 3.0, 2.8 | 8.7 |
| Scan 1,000 task directories | 3.9 | 2.8, 3.0 | 2.7, 2.4 | 2.8, 2.1 | 19.4 |
| The same by hash | 3.4 | 2.7, 2.6 | 2.4, 2.1 | 2.7, 2.3 | 9.5 |
| Remove them | 12.1 | 9.2, 12.3 | 3.6, 2.7 | 8.8, 9.3 | 29.0 |
| `micromamba create` | 27.4 | 17.0, 19.5 | 12.0, 12.7 | 12.6 | 42.5 |
| The same from its cache | 6.8 | 5.8, 6.6 | 3.4, 1.6 | 3.8 | 26.4 |

| All stores on a disk | After | MooseFS | JuiceFS |
|---|---|---|---|
| Unpack; read; link; remove | 6.7; 2.4; 5.5; 5.7 | 14.6; 4.2; 2.0; 3.1 | 9.0; 1.4; 2.4; 5.5 |

A warm start of Python from the hard-linked environment made no request. Writing a GiB in pieces of 1 MiB cost the mount 1.82 and 1.88 processor seconds at the load of 67, and 1.9 to 2.2 at the others. Its first GiB cost 2.1 to 2.8. The aim was 1.8, and nothing here changes that path.
`workflow`, and the scan of 10,000, were not timed against the peers.

**What is left** is two costs of strictness. A change crosses the network four times, since it waits for its witness, where MooseFS's crosses it twice. And each step through a directory that is open is a trip.

## Review
Somebody who wrote none of it attacked these changes, and the mends of B422 and C360, on real processes for 30 minutes, on the local store.

These held: a mount stopped just after an `open`, while another node overwrote, cut or lengthened the file, also across a takeover and a migration; `execve` beside first writes; `rm -r` of 160 task directories beside a working job, with the holder killed; stores to pages that had just been written and dropped; and the race tester's cases.

Two things did not, both from B422's second mend. Writers on two nodes that took turns under a lock lost an append by flag within 30 files. That was [B510](bug-B510-an-append-by-flag-after-a-truncation-overwrites.md), and with its mend 360 files agreed with the model. And [B503](bug-B503-a-lock-waits-for-a-logs-rank.md).
The one changed test is stricter than it was.
