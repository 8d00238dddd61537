# 253. Where the pipeline's time goes

**The goal of 1.5 times a local disk is missed: it is 3.1, and MooseFS has 2.5.** All figures are single runs of `examples/variant-calling/measure`, on 8 cores of virtual machines.

| Seconds | Disk | MooseFS | rankfs | Trips | The mounts' processor seconds |
|---|---|---|---|---|---|
| `37bfc8b1`, the machine's other cores overloaded | 54 | 110 | 208 | 8.5 million | 452 |
| `82d2d035`, another machine, four runs at once | 40 | 99 | 124 | 4.6 million | 229 |
| The same with patient followers | 40 | | 121 | 4.6 million | 236 |
| That, sealed in place | | | 136 | 9.5 million | 292 |

Between the first two rows came [starts that end](251-starts-that-end.md), [the short way](252-a-short-way-for-repeated-requests.md), and an `open` that sends no packet.

## Trips are no longer the measure
Sealed, twice the trips cost only an eighth more time. The last two rows fit 22 µs of the mounts' time for a trip that a follower answers, and 110 µs for any other. So a third of the trips make two thirds of the cost.

Many of those must be Snakemake's own. It calls `stat` on all its outputs after each job: 27,000 times in some thirty jobs of a run with 20 samples. Between two calls it hands the work to another thread and sleeps, so it changes cores.
That this one thread is the critical path is still a guess from these counts. MooseFS answers those calls from a cache that may be a second old.

## What a trip costs
From a trace of one start of Snakemake on an idle machine, in µs.

| | On the caller's core | On another |
|---|---|---|
| `ioctl`, which is refused at once | 12 | 31 |
| An access list | 13 | 37 |
| Attributes | 18 | 42 |
| A look-up | 24 | 78 |

A job makes 31,000 trips, so even on its own core it waits 0.4 to 0.5 s, beside a second or so of its own work. Half of them are the two checks of the mount's top, with which each path begins.
The caller left its follower's core 820 times in that start, mostly just after another of the mount's threads had run there.

## Readers
Seconds for a quarter of the pipeline, with switches in one build that had half of the changes above (`trial-readers-knobs`). The disk took 17.

| | |
|---|---|
| **Followers, as they are** | 44 |
| One, two or eight readers that simply sleep | 53, 51, 60 |
| Followers that are never suspended | 41 |
| Followers that stay while their caller computes, in eight variants | 42 to 54 |

One start by itself took 2.1 to 2.8 s with followers, 4.3 with a sleeping reader, and 0.9 from the disk. **So the followers stay.**
`trial-patient-followers` keeps one for 20 ms while its caller computes, and gives the supervisor a high priority so that followers weigh little against a caller in another group. A start then has 20 stints in place of 150. It is not taken, since the pipeline's 2% is within the noise.

With three quarters of the pipeline and the local store, patient followers took 91 s from cold caches, and no followers 96 s from warm ones (`trial-readers-knobs-3`). Those followers looked for their caller's core 142,000 times, and half of their 27,000 stints ended starved.
So the next thing to try is not to chase a caller that sleeps between its calls, and to leave it a reader that spins.

## Not built
- **Lending files' names and attributes** would save a fifth of a job's trips, and the cached listings a twentieth. Neither helps Snakemake's own thread much.
- **One trip at the top in place of two.** The kernel drops the access list whenever it asks for the mode. It would not ask again if the mode had no bits for the group, but `stat` could then show that.
- **Lending in sealed trees** ([journal 250](250-a-second-defence-for-loans.md)), and **a mount for one user** ([journal 220](220-lending-directories-to-the-kernel.md)).

## Against the first release
Three times in turn, alone on a machine: `44879182` took 183, 208 and 202 s, `889a10d0` 113, 122 and 138, and the disk 40, 54 and 44. The mounts' processor time fell from 462 to 531 s, to 220 to 262. So running alone gained nothing over the 124 s above, though we had expected it to.
