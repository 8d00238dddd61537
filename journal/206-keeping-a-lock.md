# 206. Keeping a lock for a loop

**The problem.** SQLite takes and gives up two locks for each query. Each was a journaled request, so 1,000 queries of an unchanging file made 4,031 requests.

**What cannot be had.** Three things were wanted: taking a kept lock again needs no trip; a held lock outlasts a pause of its node; and a lock that is only kept makes nobody wait for a dead node. Any two exclude the third. If taking it again needs no answer, a rank cannot tell a silent keeper from a silent holder.

| Option | Gives up | Verdict |
|---|---|---|
| A lease of one second, under which locks are local | The second | No. A pause of a second would let two jobs in, or stop a mount |
| Keep the row, and ask the rank's memory before each use | The first | Not built. It is exact, but a trip alone takes the 200 µs that a query may |
| **Keep it only within a loop, and only for 25 ms** | The third, for those 25 ms | Chosen |

A node that dies in such a loop would mostly have held the lock anyway. One that dies 25 ms later, or after a record lock's owner has closed the file, leaves nothing. A lock that is taken three times or fewer in a row is never kept.

**No wrong refusals.** A rank used to take a holder's silence for a yes after 3 s. For a kept lock that would refuse what had been given up. So a lock is marked as keepable when it is asked for, in the top bit of its `pid`, which keeps the rows' format. Only for those does `F_GETLK` ask the holder, and a refusal wait for its answer or its eviction.
At first a holder that did not answer was believed after some seconds, which could be wrong. [C580](bug-C580-a-kept-lock-refuses-after-a-move.md) ended that.

**The judge.** All this is inside the client's machine, so the simulator's judges of linear order and of stops apply as they are (`sim/tests/sim/kept_locks.rs`). The planted breaches are `KeptLockRefuses` and `KeptWithoutLease`.

**The unlock's write-back.** With the requests gone, a database that was open for writing still made only 130 queries a second, and a read-only one 1,400. Each unlock had the helper write the file back, in case it was mapped.

| Way to know that nothing is dirty | Verdict |
|---|---|
| `cachestat`, or `sync_file_range` on a descriptor that the mount keeps | Not built. The first walks every page, and the second can wait for the mount itself. The descriptor would keep the mount busy |
| Put the write-back off until the lock really goes | No. Stores are promised to be seen after an unlock |
| Read the job's mappings at each unlock | It can block, so it needs another thread each time |
| **Read them once, and then only the counts of faults and children** | Chosen (`mount/src/ops/unmapped_jobs.rs`) |

**What is left.** A query five levels down makes 35 trips out of the kernel, of which four are for locks. Most of the others are SQLite's two looks for a journal by its whole path. Queries that are over 25 ms apart gain nothing, and so a very busy machine loses some of the gain: at a load of over 170, 2,000 queries made 622 changes, where at 90 they made 30.

**Figures.** Single runs on four cores of a machine at a load of 90 to 180, on the local store, five levels down. Trust the counts.

| | Requests for 1,000 queries | Queries a second | If opened read-only |
|---|---|---|---|
| Before, in a debug build | 4,031 | 45 | 54 |
| With kept locks, optimised | 26 | 139 | 1,180 |
| With no needless write-back too | 4 | 930 to 1,410 | 1,290 |
| The same at the mount's top, where a query makes 11 trips | 5 | 2,420 to 2,670 | 3,400 |

The last two rows are of 5,000 queries. Shorter runs of `rankfs bench locks` gave 410 and 700, and 230 to 410 with Ceph on the same cores. So 5,000 a second was not reached.

**Tried and dropped.** Keeping the two files of `/proc` open between unlocks gained nothing that could be measured: 1.2 and 1.3 s of the mount's processor time for 5,000 queries, against 1.3.

**Review.** A non-author attacked the queue, kept locks and appends for about 30 minutes, and mended [C580](bug-C580-a-kept-lock-refuses-after-a-move.md). Jobs on three mounts then ran for 21 minutes under about 290 kills, pauses and migrations each.
They made 404,542 requests for locks of all three kinds, judged in shared memory, 98,836 queries of SQLite beside 1,353 updates, and 86,798 appends. No lock was shared or wrongly refused, and nothing was stale or lost. Stores by a thread or a child that came after a loop were passed on.
While `F_SETLK` waits for a silent keeper, that node's truncation of the same file waits too. Its other changes, locks and syncs do not. The one changed test is as strict as before.

**On eight cores of their own,** with the other 24 busy, `rankfs bench locks --store rados` gave 806 and 1,148 queries a second, or 3,499 and 4,342 read-only. A lock reached its next waiter in 10.6 and 13.1 ms (medians; one run at each size).
Each page fault made an unlock search for the job's members again, through the children of every thread of every ancestor. A process that has had no child needs no such search. Leaving it out took a single run on the local store from 681 to 783 queries a second. That query still made 31 trips.
