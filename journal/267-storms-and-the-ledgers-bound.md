# 267. Storms at full size, and a bound on the ledger

## What a storm waits for
One run each, on RADOS in memory and an idle machine of 32 cores that held everything, or on the local store and eight. Optimised builds, before the change below.

| | Cores | Stall, s | Other ranks, s | Active after, s | Capabilities back, s | The machine was idle |
|---|---|---|---|---|---|---|
| `storm` | 32 | 2.57 | 0.03 | 0.76 | 1.98 | 77% |
| `storm --rate 20000` | 8 | 1.25 | 0.28 | 0.81 | 1.20 | 47% |
| `storm --rate 35000` | 8 | 4.05 | 0.28 | 0.83 | | |
| `kestrel --faults 2` | 32 | 3.16, 3.90 | 1.94, 2.38 | 0.91 | | 17% |

In `storm` the successor's one serving thread is busy throughout. In `kestrel` the whole machine is, and the generator itself paused for up to 0.6 s, so that figure says little about the servers.

**Capabilities are entered lazily.** I expected the lists to be the cost, and meant to welcome sessions without them ([236](236-spare-connections-and-map-updates.md)). But taking a list in was not among the thread's first thirty functions.
About a fifth of its time went on moving what had come into the table, 1.3 million a second, just while every client was catching up. Nothing waits for that ([51](51-a-storm-without-the-table.md)), so it now goes at an eighth of the rate.
Twelve million then take 75 s, in which each change searches a bucket, for about 4% of the thread's time. **What that gains in the stall has not been measured.**

## The ledger
Read grants are most of it, and only each session had a bound, of 4,096. That is 49 million for 12,000 sessions, and 205 million for 50,000.

| Option | |
|---|---|
| Divide a fixed number among the sessions | A few nodes that walk trees would empty their caches four times as often, on a rank that has room |
| **The same, only while the rank has over 12 million** | Kept. The upkeep adds them up as it goes round. A session above its share empties its cache at its next new directory |

So a rank has about 25 million at most. The time to read such a ledger was not measured.

## A long replay
`worst-day` had not filled its 4 GiB of journal after eight minutes on RADOS, so **neither its 8 s nor the replay's 5 s has been measured.** A journal of 232 MiB took a new server 2.9 to 3.5 core-seconds in three runs, which makes about 53 for 4 GiB.
Copying had 27% of that, and sorting 14%. Applying edits, which only one thread can do, had under a tenth. Dropping each result that its own segment acknowledges, in the parallel part, is the next thing to try.
