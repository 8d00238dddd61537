# Aiming the load at two breaches, and a rank that comes and goes

**Problem.** `rankfs chaos` caught `NoGrants` in 6 of 13 runs, and `EagerReply` in 4 of 27 with its usual clients ([61](61-the-last-check.md)).
The judge was not at fault: hardly any call looked in the right place at the right time. So the load has three more jobs, and the old
ones draw their calls as before. All runs here are of debug builds on four cores of a busy machine, and on the local store unless RADOS is named.

## Write grants
The breach shows only if a client has an early reply that the journal lost, stays away from the successor, and somebody reads that very name meanwhile.
A zombie's followers stay away. But each client peeked at five of 192 private names a second, and the job that gets the early replies can be stuck on another rank.

| 60 s of `kill-holder,zombie` | Caught | Cells with no order |
|---|---|---|
| As it was | 6 of 13 | 1 or 2 |
| Peek much more often | Not built. A reader makes the holder commit, which leaves less to lose | |
| `Inspect`: when its rank map changes, a client reads the others' private names | 6 of 7 (seeds 6600-6606) | 0 to 7 |
| **That, and `Chown`,** which keeps changing the owners of the client's own files | **10 of 10** (6610-6619), and the seed that was missed | 5 to 14; 3 for that seed |

`Chown` needs only one rank, so it goes on when the other jobs wait, and each value is new, so any stale read shows. Its price is that a
private directory's grant now seldom lapses from idleness. `--together`, and so prefix grants, was not measured with the breach.

## Late link counts
The reply races the commit to the participant, so the count is wrong only just after it, and a reader at random seldom came then. `Recount` links a shared
file, reads its count at once, removes the link and reads it again. With 20 s of partitions it caught the breach in **10 of 10** runs (6620-6629), each time in
all 12 cells of shared files. In a run with no fault, the first came after 0.3 s.

Without a breach, those 20 seeds kept every promise. The other breaches that were tried again are [still caught](331-chaos-and-fuzzing-runs-up-to-5a48fb40.md).

## A zombie's commit
The test of `NoFence` [missed once](68-the-check-of-the-final-code.md#a-planted-breach-got-the-wrong-verdict). I ran it 30 times and kept the logs. It missed twice more, and the fault was in the breach.

Without the seal, two holders append to one segment. A frame's checksum covers its offset, so their frames spoil each other's, and a later successor reports damage and stops, as it should.
**In all 30 runs all three ranks were set aside,** in the miss that I read within 15 s. Nor does a zombie last: the manifest is still sealed, and an append can still lose a race. In that miss, the three first zombies gave up after 0.07, 0.13 and 1 s.
So there were only a few short chances to lose a commit, and then nobody could read what had become of it.

The test now plants `IgnoredFence`: the store refuses a zombie's append, and the zombie calls its changes safe anyway. The journal stays sound, so each zombie is another chance and the
audit can read the result. A refusal renews no lease, which leaves stale reads to `NoLease`. The options and the verdict that the test demands are the same, and a failure now keeps its files.

| 40 s of `zombie`, new seeds | `Linearizable` | Cells with no order | Audited | Takes |
|---|---|---|---|---|
| `NoFence`, at `42b294f` | 28 of 30 | 0 to 68; under 5 in six runs | 0 | 328 to 358 s |
| **`IgnoredFence`,** at `f0cb28f` and just before | **28 of 28**, and twice as the test | 45 to 112 | 27 | 47 to 106 s; once 340 |
| No breach, at `f0cb28f`, with 12 of those seeds | Every promise was kept | | 12 | |

In the one long run the calls waited for ever although every rank was active. I took that for the work of a lost commit, and did not trace it. Its seed is among the 12, as is one of the two misses.
`NoFence` remains for the tests of the database and the simulator. On real processes, `fencing.rs` fails within seconds when it is planted.

## A glimpse
The test of `NoHiding` [missed once](72-a-drain-under-a-writer.md#a-planted-breach-went-unnoticed). I found no fault in the judge: **that run lost no change.** None was discarded or in doubt, and a separate scan of its
10,347 reads of owners and contents found none that went back. The test's faults let every client live, so what a holder lost was replayed or sent again, and a glimpse then looks like any other read.
And only 2 of its 37 faults left a holder its clients while they took its store.

The new fault `lose-changes` cuts the holders off from the store for one lease, then kills them and every client. What others saw meanwhile is gone for good. The load, the judge and the verdict that the test demands
are the same. The fault must be asked for, since its dead clients hold up much of the load: so the usual campaigns are as they were, and still say little about promise 4.

| `b44f63c` with the fault, on RADOS, new seeds, 3 to 6 cores of a busy machine | `Linearizable` | Cells with no order | Without the breach |
|---|---|---|---|
| As it was: 60 s of partitions and kills | 8 of 10 | 0, 0, 1, 1, 1, 2, 2, 3, 5, 11 | Not run |
| **30 s of `lose-changes`,** which is two strikes | **15 of 15,** and once as the test | 2 to 10; median 6 | 9 of 9 kept every promise, with 193 to 326 changes in doubt; and once as a test |
| 60 s of it, with 16 clients | 4 of 4 | 10 to 18 | **The search gave up on one cell in 2 of 2** (`Checked`), as it did in 3 runs with the breach |

The last probably leaves too many calls unanswered for ever. A reader must still come by in time, so a miss is rare and not impossible: if findings are independent, a mean of 6 gives one in some hundreds of runs.
Five more runs never began, because Ceph could not make its OSDs while so many clusters ran.

## Adding and draining a rank
`add-and-drain` turns a standby into a rank, pins three directories there, and orders a drain. Other faults hit that rank like any other.

At first the fault lasted until the rank had retired. But with no other fault, one such rank came and went in 13 s and the next in 114 s (seed 6601). The cause
was not found; the load's file locks may be it ([65](65-what-still-waits-for-a-client.md)). A lane that waits so long does no other harm, and an open fault excuses a slow
takeover. So the fault now ends with the order, and the rank must have retired within two minutes of the load's end.

In nine runs, 15 ranks came and went and every promise was kept. But in six of them only one did, so a rank may often retire only once the load has stopped.
**Chaos still imports nothing,** and so would still miss the bug of [61](61-the-last-check.md).

## The check's 55 s
`rankfs check` reports a migration that outlasts an eviction. Its test holds one up with a transaction that nobody decides. Rather than make the limit an option, it
lets libfaketime put the command's clocks a minute ahead after five seconds. So it shows that the wait ends, but not how long it is.
