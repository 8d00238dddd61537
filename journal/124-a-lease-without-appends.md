# 124. A holder's lease without appends (trade-off 4)

**Problem.** A holder may answer only within 500 ms of sending an append that succeeded. When an OSD goes silent, every write to an object with a copy on it hangs for about 6 s. So the rank
answered nothing, though reads and early replies need nothing from the store. With a cache lease of 1 s ([123](123-a-lease-of-one-second.md)) even cached reads stopped.

| Option | |
|---|---|
| Appends alone | Built, as it was. The first column below |
| Witnesses extend the lease, up to a cap after the last append | The design's proposal. **Not built.** The cap must exceed Ceph's 6 to 8 s, and a successor that finds no witness must outwait it, so the loss of a holder with its witness would cost 8 s and not 1. It would also make a promise rest on witnesses, which so far only save time |
| A write to any of several objects proves the lease | A write waits for all three copies, and costs the OSDs as much as an append. Not built |
| **A read of any of several objects proves it** | Built (`75be75c`) |

A rank has eight empty *fence* objects. A successor seals them all, side by side with the manifest, and counts the old lease from the last of its seals. So a holder that reads any one and finds its own epoch knows that no
successor had finished at the moment when it sent the read, which is just what an append proves. It reads them only when half of its lease has gone, so a healthy store sees no more traffic than before.

## Measured
`rankfs bench deaths --dying osd --store rados`, with 300 clients at 4,000 requests a second on four ranks, three seeds, the builds in turn on one idle machine of 8 cores. One of **eight** OSDs is stopped by signal.
For that, both were built with the testbed's `OSDS` set to 8. The longest wait, in seconds:

| | Appends alone | With fences |
|---|---|---|
| Reads that need no store | 5.68, 5.32, 5.42 | **0.035, 0.034, 0.037** |
| Renames and removals of directories | 5.72, 5.34, 5.52 | 0.06, 0.08, 0.06 |
| Any call | 6.31, 5.96, 6.16 | 5.71, 6.38, 5.79 |
| Steady load before it: p50 of a safe change, ms | 12, 13, 14 | 14, 12, 14 |

The second row flatters: each of those jobs calls `fsync` once a step, so it mostly waits there instead. No run had a wrong answer, an eviction or a takeover.

## What it costs
- A takeover makes eight more small writes, in parallel. If one of those objects hangs, so does the takeover, as it would for the manifest or the journal. A holder that dies *together with* an OSD is so about four times as likely to wait for Ceph.
- A holder's right to answer now rests on a read, as well as on writes. RADOS promises fresh reads from Octopus on, by a lease of its own between a group's OSDs.
- That lease is why **three OSDs are not enough.** It is renewed by all of a group's OSDs, so a group that has the silent one stops reading too after a few seconds, and with three copies on three OSDs every group has it. There the reads that need no store waited 3.1 s in each of two runs, **which misses the goal of 1 s.** That cause is from Ceph's design, and was not traced.
- New sessions, cold reads, `fsync` and whatever passes between nodes still wait for the store.

**A mistake.** At first the fences were read whenever the lease was running out, and so always on a store that is slow throughout. That released replies between appends, so that the next change just missed one.
They are now left alone while appends are merely slow.

The simulator notices a successor that leaves one fence unsealed, by a script and in the first seed of `--jobs zombies`. The model of fencing was not extended to them.
