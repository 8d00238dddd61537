# 632. An hour against logs and killed jobs

[510](510-an-attack-on-the-lease-on-logs.md) and [519](519-attacking-looks-walks-and-turns.md) had 7 and 10 minutes where 30 each were planned. A tester (a model) who wrote none of it then attacked [the lease on logs](516-a-jobs-own-log.md), [confirming only what was looked at](508-confirming-only-what-was-looked-at.md), and the mount's fast path.
It used a development build of `968c2e3c` on real processes: three ranks, two standbys, two or more mounts and the local store. The trials were scripts that ran side by side, on three cores of a very busy machine. So the minutes below overlap.

**It found [C2840](bug-C2840-a-followed-log-costs-two-seconds.md) and [C2841](bug-C2841-dot-dot-is-old-after-a-look-up.md),** which are mended, [C2842](bug-C2842-a-listing-undoes-a-later-time.md), which is open, and one limit that the documents had put too narrowly.

## Logs: 41 minutes
Each trial has one to three processes that append numbered lines of up to 150 KB, through a mount or the library. Others read the log, append to it, or link, rename or touch it from another node. In two of three, a writer is killed and run again elsewhere, with or without a truncation.

| | |
|---|---|
| Trials; lines | 7,089; 1.1 million |
| Faults | About 750: paused and cut-off nodes for up to 5 s, killed and frozen holders, handovers, moves between ranks, replaced mounts, snapshots, quotas that were reached, and a full data pool |
| Lines that were torn, repeated or out of order | None. One reader's copy ended within a line, beside a truncation that overlapped its reads. The judge now leaves such readers out |
| A killed job's lines after its rerun's | None |
| Openings that waited over 1.4 s while only the writer's node had a fault | None |
| **A live writer's lines that were dropped** | **Twice.** Each time the store was full, and the writer's `close` had given ENOSPC |

**Those two.** A `close` that fails for room leaves its lines held, and they count as a killed job's from then on, since nothing keeps the process any longer. When room came back, another node's append went first, and the held lines were dropped. The documents said that of a process that has left. They now say it of the `close`.
To keep such lines, the mount would have to watch a process that has no descriptor left. That was not built. The job has been told of the failure, and lines of up to 4 KiB travel in the journal, which has a reserve.

**The first staging was too weak.** With the breach `LinesAfterARerun` planted, 139 trials noticed nothing, because most victims had written their last line long before the kill. Once victims kept writing, and were killed as a fault began, 2 of 72 noticed it. Only the last 10 minutes, with 1,346 trials, ran in that form. So the earlier ones say little about a killed job's lines.

These were staged one at a time, and held:

| Trial | Result |
|---|---|
| The overtaken lines of a live process whose first thread has ended, whose writing thread has, that is stopped, blocks a pending SIGTERM, has run `execve` from either thread, or is in a PID namespace | All landed, after the other node's |
| A rerun that empties a log which is empty already, that truncates it to its length, or that writes nothing | No line of the killed job came back |
| The writer's node is evicted with lines in its buffer | All landed, and `close` succeeded |
| An unlock; SIGTERM to the mount | The lines were passed on |
| 5,000 leased logs while their rank is drained and another node appends | All whole |
| Five logs of a node that is cut off, paused or killed | One wait of 1.0 to 1.3 s in all. **2.1 s if that node also read them:** C2840 |

## Killed jobs: 30 minutes
A victim makes one of 16 changes while a firewall holds its request, or its answer to the rank's question. It is then killed or stopped: a program of the library, a job on a mount, or a job along with its mount and sometimes the keeper.
Another node, or the same one, then looks in one of 19 ways or changes the file in one of six, with a cold cache, a warm one, or one that is busy enough for loans. What it saw must still be so 2.8 s after the firewall has gone.

| | |
|---|---|
| Trials | 3,226, beside 717 faults of the same kinds, but for quotas and a full store |
| Changes that undid what had been seen | **None** |
| The control: a library's change with no look after it | 89 of 122 landed, so the staging reached the path with no question |
| With the breach `UncountedLook` planted | 9 of 62 trials noticed it |

**The first staging was too weak here too.** In its 244 trials the control never landed. Another mount had made the files, and the end of its cache counts as a look. So does each session's end, at everything, and ten trials at once kept ending sessions. The other 28 minutes ran with the victim making its own files, and two trials at a time on each of four clusters.

## The fast path and the pollers: 30 minutes
Busy readers of four users make 41 kinds of call, by whole paths, through a link and from a descriptor, and keep changing their cores. Another node, and sometimes their own, changes modes, owners, access lists, names and contents. A call that no change overlaps must give the answer of a twin in tmpfs.

| Build | Minutes | Calls that were judged | Wrong |
|---|---|---|---|
| `968c2e3c` | 10 | 906,000 | **One:** C2841 |
| With that mended, access lists on the fast path, and C2521's mend | 13 | 1,651,000 | None |
| The same, with only moves of the descriptor's directory, beside that run in part | 7 | 894,000 | None |

Those and the next had about 340 faults. With no fault, the longest call took 0.5 s.

Two further changes had four minutes: a check of a changing directory is told by its system call, and a directory that has just been listed stays on the fast path. 26,000 link counts of a directory that both nodes were filling were all exact.
Times of access were not. Of 220 that had been set by hand, 16 were undone by an earlier listing, which is [C2842](bug-C2842-a-listing-undoes-a-later-time.md). And after 18 of 220 listings, the lister's own `stat` still showed the old time. That was not traced, and such times are allowed to lag. `968c2e3c` shows both too.

The cores were never idle, so the pollers were mostly starved or barred. That tries their eviction hard, and their ordinary work little.

## The last mends, on `94cc8a2f`
Each had five minutes, beside paused and cut-off nodes, takeovers, moves and replaced mounts. Neither broke.

| Mend | Trial |
|---|---|
| [C2760](bug-C2760-an-old-mode-judges-a-file-with-no-look-up.md) | The same comparison with tmpfs, mostly of a file and a pipe by `/proc/self/fd`: 1.6 million calls beside 872 changes |
| [B2800](bug-B2800-unlocks-beside-thousands-of-files.md) | Three jobs on two nodes take turns under one `flock` to store to 140 mapped files, and every third tenure ends by an exit. All 633 saw their predecessor's stores |

## A second reading of the changed tests
Commit `1baf030b` changed `sim/tests/sim/callers.rs`. A change with no look is now made unasked, so the scripts that need a question have a third client look first. **They are as strict as before:** no assertion or limit changed, the kill with the request on its way is staged as it was, and the breaches that they served are still noticed.

But two could now pass without staging anything, if that look ever stopped counting: the scripts of B2005 and of scans that starve a removal. Each now asserts that its change was held up.
The model gained flaws and lost none, and its sending moved by one tick, as did its bounds.
