# The outside check of the final code

[The last check](292-an-outside-check-after-loans-and-readers.md) had 387 faults, and judged nothing that was added after `44879182`. For this one, a model that wrote none of the system extended that recorder.

**In 41 runs of `48f4c1a1`, with 2,433 faults and 2.9 million calls, no data that was owed was lost, and no call got a wrong answer. Two promises were broken, and both bugs are open:**
- Waiters for a lock lose their order if their rank pauses or is taken over ([C651](bug-C651-waiters-lose-their-order.md)): 12 times, in 10 runs.
- A read under `.snap` just before an outage holds up purges, and keeps deleted files in their quotas ([F652](bug-F652-snap-leaves-sessions-behind.md)): 2 runs. A third run's quota was too high [for a cause that is not known](#runs-that-need-a-word).

On the earlier build `5f98e8e3`, 13 runs with 650 faults also showed that `find --delete` removed files as jobs opened them ([A650](bug-A650-a-purge-takes-a-file-that-is-being-opened.md)). That lost data, and needed no fault. It is mended, and did not recur in 7,856 removals.

| Build | Recorder | Runs | Faults, local store | Faults, RADOS | Findings |
|---|---|---|---|---|---|
| `48f4c1a1` | Extended | 41 | 1,553 | 880 | Those above |
| `48f4c1a1` | Unchanged, seeds 35091 and 35092 | 2 | 41 | 31 | None |
| `60721188`, which differs by a mend in the monitor | Unchanged, seeds 36091 and 36092 | 2 | 37 | 34 | None |

So **the last code itself met only 71 faults,** and none of the new judges.

## What has changed in the promises
The numbers to 61 are those of [journal 158](158-an-outside-check-after-the-last-mends.md). The requirements have not changed.

| # | Now |
|---|---|
| 1 | Stronger. `fsync` covers all that its mount did before, on any rank. `sync` and `syncfs` save, but for A17. An older copy of a journal is refused |
| 5 | Errors no longer end by a timer. A client that has lost something stops (62) |
| 15 | More errors are allowed: EDQUOT and EXDEV for quotas, ETXTBSY across nodes, EBUSY for LMDB, and EAGAIN for io_uring |
| 17, 18 | Stronger. Open descriptors see committed changes (65). Zeros are left only to B6, B8, B380 and B381 |
| 20, 22, 23 | The exceptions are now B5 and B12; B21, B24 and B44; A45 and A140 |
| 24 | Stronger. It holds on a sealed tree's own mount, and in part for directories (C14) |
| 28 | Stronger. A silent client goes after 45 s only if something waits for it, and else after ten minutes. A holder that nobody reaches evicts nobody |
| 30 | Weaker. A holder that limps is now replaced, on purpose. G27, G533 and G680 are exceptions |
| 37 | Weaker. A mount may need 456 MiB beyond its 2 GiB |
| 38, 45 | Stronger. A drain goes on beside snapshots (78). The balancer is on by default |
| 41 | `repair --yes` can give up a safe change too (80) |
| 42 | Weaker for `--tree`, in which each file arrives whole, and not the tree (72) |
| 48, 55, 56, 58 | Stronger. A revocation outlasts a restore, a squashed credential reads nothing that only root may, and a client's key can only add objects |
| 62 to 86 | New. They are in the second table below |

## Verdicts
*Kept* means that no run broke it. The runs do not aim at the corners in the [known issues](../docs/known-issues.md), which stand.

| # | Promise | Verdict |
|---|---|---|
| 1 to 8 | Nothing is lost or done twice; losses are reported; fencing; fresh inode numbers; all is whole after every daemon is killed | Each kept |
| 9 to 16 | Names, attributes and listings are current; all or nothing; one winner; POSIX's results; permissions | Each kept |
| 17 to 22 | Flushed bytes are seen; only true bytes; writers of different bytes; appends; open files; shared mappings | Each kept |
| 23 | A killed job's writes | Not checked: it kills mounts, and no single job |
| 24 | Locks exclude | Kept |
| 25 | No block goes early, and none leaks | The first half kept. Leaks not checked |
| 26 to 29 | Answers within 60 s; other ranks serve; no needless eviction; no crash | Each kept. Elsewhere a monitor [aborted once](bug-G631-a-monitor-aborts-in-free.md) |
| 30, 31, 33, 34, 46 | No needless takeover, and bounds on short waits | Not checked: the machine was too overloaded to judge those |
| 32 | Honest status | Kept in that it is healthy in the end. The other half not checked |
| 35 to 37 | Storms, scale and bounds | Not checked: five mounts, and a few library clients |
| 38 to 40 | Moves and the balancer change nothing; restarts fail no call; `check` is truthful | Each kept |
| 41 | Damage is named, and gives no wrong answer | `check` found it 9 times. Reads before the repair not checked |
| 42, 43 | Bulk imports; foreign pools and formats | Not checked: not staged |
| 44, 45, 48 | A snapshot is one instant, and stays; a restore gives the backup | Each kept |
| 47 | Removing a snapshot frees space; schedules | Not checked: not staged |
| 49 | A sealed tree does not change | Kept |
| 50 to 53 | Races with sealing, removed trees, permanent names | Not checked: no judge |
| 54 to 59 | Security | Not checked: no client is hostile. One mount is confined |
| 60 | The C library | Kept |
| 61 | Its errors after a loss or a `fork` | Not checked: no library client is evicted |

| # | New promise | Checks | Verdict |
|---|---|---|---|
| 62 | A client that an eviction has robbed stops for good, and no other stops | 83 stops | Kept |
| 63 | An accepted write is kept, on a full store too | 18,475 files; 40 had ENOSPC at `close` | Kept |
| 64 | What survives of a mount's steps is a prefix, across ranks | 95,138 steps; only 4 chains lost any | Kept |
| 65 | An open descriptor or mapping sees a committed change | 5,009, none just after a fault of a holder or that node | Kept |
| 66 | A lent directory shows nothing old | 504,709 | Kept |
| 67 | A kept lock excludes | 39,848 | Kept |
| 68 | Waiters are served in order, through a takeover | 1,052 | **Broken: C651** |
| 69 | Shared appends of up to 1 MiB land whole, by `writev` and `RWF_APPEND` too | 4,897 batches | Kept |
| 70 | Cached link counts are current | 204,068 | Kept |
| 71 | Access lists, default ones too, count at once | 270,928 | Kept |
| 72 | What an import has named is whole, and a killed one resumes | 398 finished, 77 killed | Kept |
| 73 | At rest, a quota's usage is what a walk finds | 134 | **Broken** 4 times, always too high: F652, and once unexplained |
| 74 | A quota refuses at its limit, and no accepted byte | 32,462 | Kept. The overshoot of bytes not checked |
| 75 | `find --delete` spares what is used, prints what it removes, and ends | 13,956 | The first two kept. **Broken** in that it waited though no node was dead: F652 |
| 76 | A limit holds, stays, and fails no call | 63,073 | Kept: never 1.5 times its rate over 10 s. [C641](bug-C641-failing-renames-escape-a-limit.md) was not staged |
| 77 | `.snap` shows the snapshot | 1,005 trees | Kept |
| 78 | Snapshots outlive a drain | 224 trees | Kept |
| 79 | `du` and `find` see every answered change | 701 | Kept |
| 80 | A repair loses only what it reports, also if it is killed | 9 repairs, of tables and packs | Kept. Journals and manifests not damaged |
| 81 | Readers on many cores give no passed answer | At least 151,107 answers, judged as any other | Kept |
| 82 | A silent rack or a limping holder costs only time | 169 racks, 184 holders | Kept. The waits, a silent OSD's too, not timed |
| 83 to 86 | Containers; times of access and holes; ETXTBSY and databases; upgrades | | Not checked: no client or judge was written |

In the 19 runs that had no eviction, killed mount or full store, none of 1,326,960 calls gave an I/O error, through 1,043 faults.

## How it was extended
Every old job, fault, judge and excuse stayed. It gained three racks, each with two servers, a monitor and a mount, and on RADOS an OSD and a monitor of Ceph's. Racks go silent or die, nodes limp, links drop packets, and a mount dies with a holder and its witness.
The recorder is not among the tests. The branch `trial-outside-check` has it.

**Each new judge caught a doctored record:** 35 changes, one at a time. On real processes, it noticed nine of ten planted breaches: `UnrecalledLoans`, `NoRecall`, `LinksRevokeNothing`, `NoRevoke`, `NoLocks`, `UnorderedSteps`, `GoesOnAfterLoss`, `FullStoreDropsBytes` and `UnchargedShare`.
It missed `OpenGates`, in 15 s with no fault. The new jobs had no control run on a local disk.

What did not work at first:
- The judge of limits missed a threefold rate, since calls by path ran at only half the limit. The job now uses a descriptor, and runs at the limit.
- `NoRecall` was missed until a second node's mapping was read straight after each store. Even then it showed once in 1,537 looks.
- The balancer moved nothing while the hot tree was under a pin. With large imports into an unpinned one, and a starved holder, it moved 138 directories on the local store. On RADOS it moved none.
- Killed imports left sessions that held up purges, as the guide says. The recorder now evicts them, as a site would.

## Runs
A debug build on Linux 7.3, with the stores in memory. Up to eight ran at once on 16 cores, at loads of 100 to 270. That gave about 100 faults a minute. Most had 120 s of load, and up to three faults in force.
No run was repeated or left out. Attempts that began before the program was in place started no cluster, and are not listed.

| Seed | Store | Faults drawn from | Faults | Calls | Broke |
|---|---|---|---|---|---|
| 34155 | local | racks, kill-holder | 39 | 76,685 |  |
| 34156 | rados | harmless | 74 | 73,166 | 68 |
| 34157 | rados | all | 63 | 65,212 |  |
| 34158 | rados-ec | harmless | 68 | 67,871 | 68, 73, 75 |
| 34159 | local | harmless, full-store | 85 | 65,803 |  |
| 34160 | local | harmless | 85 | 66,060 |  |
| 34161 | local | all | 74 | 95,032 |  |
| 34162 | local | harmless | 88 | 110,365 |  |
| 34163 | local | all | 77 | 94,636 |  |
| 34164 | rados | all | 64 | 63,697 |  |
| 34165 | rados | losses, clients | 36 | 96,255 |  |
| 34166 | local | losses, clients | 37 | 66,653 |  |
| 34167 | rados | harmless, evictions | 69 | 64,753 |  |
| 34168 | local | harmless, evictions | 75 | 57,684 |  |
| 34169 | local | racks, kill-holder | 37 | 58,868 |  |
| 34170 | rados | racks, kill-holder | 33 | 46,352 |  |
| 34171 | rados | harmless, full-store | 73 | 52,739 |  |
| 34172 | local | harmless, full-store | 83 | 44,866 | 73 |
| 34173 | local | harmless | 77 | 103,283 | 68 |
| 34174 | rados | harmless | 81 | 79,949 | 73, 75 |
| 34175 | local | all | 76 | 85,436 | 68 |
| 34176 | rados | all | 69 | 72,313 |  |
| 34177 | local | harmless | 75 | 77,963 |  |
| 34178 | rados-ec | harmless | 70 | 57,159 | 68 |
| 34179 | local | all | 58 | 65,838 |  |
| 34180 | local | losses, clients | 34 | 92,713 | 68 |
| 34181 | local | harmless, evictions | 75 | 92,458 |  |
| 34182 | rados | all | 70 | 49,299 |  |
| 34183 | rados | losses, clients | 34 | 90,676 |  |
| 34184 | local | racks, kill-holder | 37 | 86,791 |  |
| 34185 | rados | harmless, evictions | 70 | 81,828 |  |
| 34186 | local | harmless, full-store | 79 | 69,384 |  |
| 34187 | local | harmless | 94 | 122,908 |  |
| 35001 | local | racks, kill-holder | 21 | 55,993 |  |
| 35002 | local | starve-holder, kill-holder | 8 | 24,448 |  |
| 35003 | local | silence, kill-holder | 12 | 54,528 | 68 |
| 35004 | rados | starve-holder, kill-holder | 6 | 14,405 |  |
| 35005 | local | unreachable | 1 | 28,136 |  |
| 35101 | local | harmless | 74 | 79,757 | 68 |
| 35201 | local | harmless | 75 | 96,801 | 68 |
| 35202 | local | all | 77 | 67,309 | 68 |

### Runs that need a word
- **34158 and 34174** are put down to F652 by inference. The client that they waited for had about the process id of the mount that reads `.snap`, and the case shows the same wait.
- **34172 is not explained.** A purge waited 150 s, probably for a killed import that had not been evicted. The next purge ended at once, yet 70 s later a quota still counted 192 files where a walk found 169. `rankfs check` found no damage, so the rest were probably deleted files that had not been freed. A killed import does just that when it is staged, until it is evicted ([G1327](bug-G1327-a-killed-command-holds-up-purges.md)). That it was the cause here is inferred, and the seed was not run again.
- In 34162 and 34187 a purge also ran into the recorder's limit of 150 s. Their last purges ended, so they passed, and their records were not kept.
- Three runs were not whole. In 34158 the recorder's evictor of dead commands failed on a label that it did not expect, and was mended for later runs. In 34169 one of its readers died of a fault of its own. In 34179 the machine ran out of process ids.
- A few purges and scans exited with an error and no full store. Those whose records were kept had found no monitor, or in 34179 could start no thread.
