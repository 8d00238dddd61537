# The last check from outside

The documents, the C header and the newer journal entries were read afresh for promises, and then set against what
`rankfs chaos` checks and against the old list. [docs/promises.md](../docs/promises.md) is the result.

## Two promises had no check under faults on real processes
**Link counts** ([42](42-counts-across-ranks.md)) were read only by the final audit, when nothing is in flight. Now each client also reads
them throughout, in a job of its own, so that the other calls are drawn as before.

| How to judge a count | |
|---|---|
| Only when no change to the cell is under way | Not built. The busiest cells are never at rest, and it could not see an aborted change |
| Exactly as the simulator does, by which changes it misses | Not built. The search would have to remember those, and it has been too wide before |
| **As a read, within bounds** | It may be low by the links that overlap it, and high by the unlinks and replacing renames. A refused change widens nothing |

A new planted breach, `EagerReply`, answers before the participants have applied the commit. Its first run, 40 s of partitions on a
busy machine, was caught three times, and **I wrongly took that for proof.** On quiet machines:

| Runs of 60 s | Caught |
|---|---|
| Three kinds of partition | 1 of 13; on RADOS, 0 of 7 |
| Flapping partitions, on RADOS | 3 of 7 |
| 16 library clients, and flapping partitions | 6 of 6 |
| **16 library clients, and no fault** | 5 of 5 |

It seems to take a participant that is a little behind, which load gives and a partition does not. So the campaigns are a weak
check of this promise. The last two settings were then run 24 times without the breach, and were clean. The simulator notices it in 16 of 2,000 seeds.

**File locks** were taken only through the library. Mounts now contend for the same ones.

## Does the load reach the new code?
`RANKFS_DIE_AT` answers that for any marked branch. In short runs, clients did give up a directory's names ([60](60-what-deleting-costs.md)), and much-linked
files did follow their directories ([43](43-moving-out-of-an-overload.md)). One run of 30 s each did **not** reach a retry that waits for a participant, or a reader that waits at a
participant's successor. For those two, only the simulator is known to be a check.

## What it found
`rankfs chaos` found nothing, in over 100 runs; [`chaos-runs-before-the-mends.md`](chaos-runs-before-the-mends.md) has them. The other two checks found one bug each.

**An import to a rank that had just retired damaged its heir** (simulator seed 9,075,003, the only failure in 250,000 new ones before the fix). A client
sends a retired rank's queries to the heir. The heir reserved a layer's name, the importer stored the layer under the rank that it had asked for, and the heir put
it in its manifest. At its next read the heir found an object missing, and stopped; so would each successor. `rankfs import` looks at the map first, but then reads its whole
source before it asks, so a drain could have hit it.

| | |
|---|---|
| Let the reservation say where to write | Not built. The rows name their rank too, and a later request could still meet another importer's reservation of the same number |
| **Each request names its rank, and any other takes nothing in** | `ce59fc7`. Its script fails without it |

Chaos neither imports nor drains, so it could not have seen this. And the 100,000 seeds just before had passed: as [15](15-what-the-simulator-found.md) says, a clean run is a sample.

**A forged tombstone changed when it was sent on** (the `peer` fuzzer). Its read grants are a hash set, so their order varied. No rank sends one with grants,
and nothing compares those bytes. Loosening the fuzzer's assertion would have done, but decoding now drops the grants, and the assertion stands (`e3b1163`).
