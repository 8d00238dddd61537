# 593. The last run at full size

## The question
This was written before any machine was borrowed.

**With [fewer writes in a row](525-nobody-waits-for-anothers-link.md), [paused clients](592-pausing-only-for-lost-packets.md), [fewer packets](533-fewer-packets-and-shadow-queries.md) and [handovers for stolen cores](534-stolen-cores-and-shared-hosts.md), does every call end within 2 s at 250,000 requests a second, and what does each kind of death cost?**
Then: what do 16, 32 and 64 ranks serve when a million a second are offered, and can servers and a mount be replaced under that first load?

One machine of 32 cores serves a quarter of the rate, and its disk holds a sixteenth of the files. [A quarter of the size](535-a-quarter-of-the-size.md) had no long wait even on the old code, so it leaves the question open.

## The fewest machines that answer it
Those of [the last run](462-where-the-time-goes-at-full-size.md), so that the two compare: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, and one machine of 4 for mounts.
Those generators were half busy at 250,000, so 20 more join them for the million alone.

## How it ran
`968c2e3c` with the mend of [G2602](bug-G2602-pauses-on-saturated-cores.md), built for release, with default settings, by `scripts/site`, on Ceph 16.2 with a copy in each of three racks. It took 352 core-hours. **Each run was made once.**
The load was `--files 112500000 --everywhere --unpinned --seconds 600 --then 250000:270`: 1,838 million inodes, 12,000 clients and 16 ranks, with the balancer on. Beside it, 17 jobs ran through five mounts.
With the placement groups evened out, all 16 imports succeeded, in 333 s for the median and 365 for the last.

Hosts stole 6.5% of the servers' cores in the ten minutes, 12% of the OSDs' and 9% of the generators'. In single seconds, a server lost up to 5.2 of its 8. Under the load, a lone write of 4 KiB took 19 ms.

## The ten minutes
**The rate held, and the waits did not fall.**

| | [`bec01b4e`](462-where-the-time-goes-at-full-size.md) | Now |
|---|---|---|
| Requests a second | 250,676, with shadow queries | 250,903, and 17,500 shadow queries |
| The jobs' calls a second | 165,000 | 165,400 |
| A typical call, and the slowest 1%, ms | 14 and 272 | 18 and 356 |
| A typical link, ms | 133 | 162 |
| Calls of over 2 s | 5,057 of 82 million, in 9 episodes | **11,789 of 83 million, in 27** |
| The longest call, s | 8.4 | **6.6** |
| The same through mounts | 1.0 | 1.8 |
| How far the slowest client ended behind, s | 9.4 | 1.1 |

The two ran on different hosts, so the table shows no gain, and does not prove a loss.
Some clients fell 21 s behind in the first minute, while the balancer split the busiest subtree, and most had caught up a minute later. The balancer never came to rest: it logged 960 to 4,300 moves in each minute.

### Why calls waited
| Episodes | Longest, s | What the logs and the kernels' counters show |
|---|---|---|
| The first, of 8 s | 4.4 | The busiest rank's cache was empty after the import. Up to 700 look-ups waited for reads from Ceph, of which each needed four to six in a row |
| 15 | 6.6 | Some holder's machine sent 10 to 31% of its packets again, where 0.2% is usual. In 7 of these it was rank 0's, whose host was taking 1.4 to 3.5 cores |
| 11 | 4.0 | The same, with 3 to 10% |

So but for the first, **each came with a holder's link that was overfull for a few seconds** ([G2740](bug-G2740-links-overflow-at-full-size.md)). None became a collapse. In the worst, the share that was sent again fell from 26% to nothing in five seconds.

The links had little room. A holder's kernel counted about 90,000 segments going out each second, with the tunnel's own, and bursts began at 100,000 to 130,000.
The split adds to that. After one minute a rank had 5,700 to 8,300 clients, and after ten nearly all 12,000. That makes 190,000 sessions to renew.

**I had not turned the clients' log of slow calls on,** so that table rests on the ranks' logs, each second's longest call and the counters. `scripts/site` now does. The same load then ran for two more minutes, with that log:
255,000 requests a second, a longest call of 4.8 s, and seven episodes, in six of which a holder sent 6 to 18% of its packets again. Of 2,295 requests that were logged for taking over a second:

| They waited | |
|---|---|
| For a rank that was sending other things | 1,106 |
| In a pause for an overfull link, at some time | 560 |
| For a rank that sent nothing | 482 |
| For something else | 147 |

So the pauses are in a quarter of the slow requests. Whether the episodes would be shorter without them was not tried.

### Handovers
Eight holders handed their ranks over for stolen cores before the faults, and seven more after. In four that I could tell apart from an episode, the longest call took 1.2 to 1.8 s.
Rank 0 moved to a machine that was then robbed too, and stayed there for eleven minutes. It then went back to its first holder, which [had to rest for ten](534-stolen-cores-and-shared-hosts.md). Only a rank's own standby can be its refuge, and that was probably why.

**The benchmark counts every handover as a healthy server deposed,** so it said that the run did not count. The monitors' logs account for its 25: 15 for stolen cores, 3 that I ordered, and 7 holders that I had cut off.
No answer was wrong, and nobody was evicted.

## The faults
They came in the next 270 s, which served 248,100 requests a second and ended with 4,600 clients up to 25 s behind. Hosts stole more by then, and calls took up to 5.8 s between the faults too. So these figures include such episodes.
They are the longest waits, in seconds.

| | The median generator | The worst | Mounts | Where the time went |
|---|---|---|---|---|
| The busiest holder goes silent | 2.6 | 3.0 | 1.9 | Its rank was given away after 1.3 s, and active after 1.55. Then came its 11,600 clients' arrears |
| The next ten seconds | 2.9 | 3.2 | 1.5 | The successor sent up to 7% of its packets again, and its balancer began to move directories |
| An OSD goes silent | 2.0 | 2.3 | 1.4 | It was marked down after 1.2 s |
| A rack goes silent, with six holders, seven OSDs and the leading monitor | 5.5 | 6.6 | 3.9 | Ceph's monitors had a quorum after 2.7 s, and the ranks were active after 3.1 to 3.5. Then came the arrears |
| The next 18 s | 3.1 | 4.3 | 0.8 | Two successors had lost 3.5 cores or more |
| The rack comes back | 4.9 | 5.3 | 1.2 | Reads from Ceph waited up to 4.2 s, while its seven OSDs rejoined |
| Three holders are restarted in turn | 1.9, 2.0, 2.4 | 2.0, 2.2, 2.8 | 1.5, 0.4, 0.3 | |

The restarts were to the same build. `rankfs upgrade prepare` waits 12 s for a busy rank's clients to reach its standby, and I had allowed it only 14. So it finished for the first, had just handed over for the second, and the third handed over as it was stopped.
A mount was replaced three times under a job, the first time by a newer build. Calls were held up for 15 to 27 ms, and the job's 4,778 steps and its open log were right.

## More reads at once
I guessed that the first episode came from a rank's limit of 64 reads at once. All servers were killed and started again, and the load ran for 33 s, once with that limit and once with 256.
Neither run had a look-up that waited a second for the store, since a holder that starts reads the manifest's hot blocks. The longest calls were 1.5 s with 64, and 3.0 with 256. So the limit stays. Only a load that begins on a fresh import meets it, and I did not import again.

## A million a second
`--clients 18000 --rate 1000000 --seconds 60 --workers 6`, with `--spread` 3, 5 and 9, on new file systems with no imported files, and 40 generators. The benchmark takes 61 ranks at most.

| Ranks, and servers on a machine | Requests a second | The jobs' calls | Shadow queries | Typical call and slowest 1%, ms | Longest, s | Handovers | Servers' cores busy, and stolen |
|---|---|---|---|---|---|---|---|
| 16, 1 | 347,900 | 302,200 | 34,400 | 28 and 1,057 | 13 | 3 | 26% and 6% |
| 32, 2 | 376,900 | 358,800 | 102,300 | 24 and 553 | 19 | 10 | 39% and 8% |
| 60, 4 | 250,700 | 280,200 | 139,900 | 20 and 1,180 | 31 | 18 | 44% and 11% |

`bec01b4e` had made 212,100 calls a second with 16 ranks and as many clients, with a longest of 50 s. It had half as many generators.

**The machines' links are the limit, and more ranks on the same machines make it worse.** No server's cores were over 61% busy, and 72 to 84% of the slow requests had paused for an overfull link.
With 32 ranks and with 60, the servers' kernels counted the same 5.5 million segments a second. With 60, more of those were shadow queries, renewals of half a million sessions, and handshakes. Handovers also left four ranks on one machine and one on others.

A process there may have 20,000 descriptors. One server ran out with 60 ranks. With 32, rank 0's holder did in the last seconds, and half of all servers did as the clients closed. So a server needs well over one for each client.
No answer was wrong in these runs, nobody was evicted, and no rank moved but by a handover.

## What should be tried next
1. **Fewer sessions and shadow queries.** One lease for all ranks would end most renewals. A client that is connected to every rank can still ask them all for a shadow, just when a link is full.
2. **A balancer that comes to rest,** and that keeps neighbouring jobs together.
3. **Any spared standby as a refuge** from stolen cores, and a benchmark that tells a handover from a deposal.
4. **Machines with real links.** A network card carries many times what these tunnels do, so this limit may not be a site's. That has not been shown.

## Changes that I read
Those for I2684 and G2720, the larger slices of hellos, and the prefetching in a replay. I found no fault. They landed after this run's build, so none of them ran at this size.
I then ran `94cc8a2f` for eight minutes on three busy cores: `storm` with 600 and 1,800 clients, `dead-clients`, `long-journal --scale 0.02`, and six faults of `failover` with 600 clients. No answer was wrong, and nobody was evicted or deposed.
One `storm` and a small `worst-day` did not end within my limit of 100 s. That `storm` passed when given longer, and `worst-day` was not run again.
