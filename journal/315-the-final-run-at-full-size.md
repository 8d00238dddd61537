# 315. Kestrel's load with its busiest subtrees split, and deaths under it

## The question
This was written before any machine was borrowed.

**Do 250,000 requests a second hold for ten minutes once the busiest subtree may be split, and what does each kind of death cost at that load?**
[The first run](270-kestrel-on-separate-machines.md) could not say. `kestrel` pinned 30% of the load to one rank, which ended at about 40,000, so its deaths were timed at 100,000 and 60,000.
One machine of 32 cores cannot say either. Servers, Ceph and 12,000 clients share its cores, its disk holds a sixteenth of the files, and a stopped process's kernel still acknowledges packets.

A split is not free. A job that leaves its subtree's rank links its reference across ranks, and reads its neighbours' inputs from all of them. On one machine all ranks draw on the same cores, so only that cost shows, and not the gain.

## The fewest machines that answer it
Those of the first run, for the same reasons, and three more OSDs, since 18 were up to 89% full: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, two machines of 4 for mounts, and a compute node of 2 that dies.
They took 272 core-hours.

## How it ran
`48f4c1a1`, optimised without LTO, with default settings, on Ceph with a copy in each of three racks. The imports made 1,838 million inodes in 340 to 392 s.
The load was `rankfs bench kestrel --faults 0 --files 112500000 --everywhere`, in 101 parts. The last ran on the node that dies and is left out, so a full rate is 247,500.
Hosts again stole up to 2.5 of a server's 8 cores, and traffic went through tunnels. Each run was made once.

| The split | Measured for, s | Requests/s | Reads' p50 and p99, s | Longest wait with no fault, s |
|---|---|---|---|---|
| An administrator spreads the three busiest subtrees (`--spread 3`) | 20 | 246,400 | 0.11, 5.3 | 3.9 |
| The balancer (`--unpinned`) | 35 | 246,800 | 0.057, 4.1 | 3.5 |
| **The balancer,** with the faults after 580 s | 735 | 235,900 | 0.079, 101 | **47** |

I chose the balancer because its short run was the better, and was improving. **That misled me: the load holds for a minute, and not for ten.**
The jobs made about 155,000 calls a second in the first minute, and 125,000 in the tenth. The balancer had moved 17,000 directories by 45 s into the measurement, and 6,000 more before the first fault, so it did not come to rest at once.

**The long waits were not traced** ([G630](bug-G630-calls-starve-after-a-split.md)). They hit few calls. In the last 100 s before the faults, a typical second's longest was 20 s, while the median generator's never passed 1.8 s.
No rank was short by then: each was in its turns for 48 to 59% of the time. On seven sampled holders the tunnel took 54 to 70% of a core, and 200 to 700 packets a second were sent again. The worst waits needed ranks 12 and 1's subtrees; those two ranks' hosts stole most of the seven.
The first run, with pins, had no such waits, but it never ran long at this rate. So the cause may be the split, today's balancer, or lost packets.

## What each death cost
The generators' longest waits say little here, since they were as long before any fault. The 32 clients of real mounts worked in pinned directories on ranks 0 to 3. In seconds:

| Goes silent | Any call | The median generator's, in its worst second | Through mounts |
|---|---|---|---|
| Nothing | 47 | 4.8 | 3.1 |
| Rank 1's holder, for 10 s | 72 | 2.7 | 2.9 |
| The leading monitor, for 10 s | 61 | 2.0 | 1.1 |
| An OSD, for 10 s | 53 | 2.1 | 1.1 |
| A compute node, for 10 s | 30 | 3.4 | 1.3 |
| A rack, with four holders, for 20 s | 15 | 6.2 | 4.8 |
| That rack comes back | 30 | 6.5 | 6.0 |

Rank 1 was seen active 2.1 s after the cut began, and the rack's four ranks after 4.9. A cut took up to 0.7 s to reach all machines.
No answer was wrong, no live client was evicted, and only the five holders that were cut off lost their ranks. Both runs of the variant-calling pipeline lasted through all the faults and found the right variants, in 13 and 14 minutes.
One monitor aborted 13 s after the rack came back, and was started again ([G631](bug-G631-a-monitor-aborts-in-free.md)).

## The peak
**Its minute was not completed,** because my time with the machines ran out, about 10 s into the measurement. It had 18,000 clients, since a process there may have only 20,000 descriptors.
The generators' progress lines showed 150,000 calls a second, no more than at 250,000 requests offered, with waits of up to 11 s. The holders' main threads counted 261,000 requests a second. Three were about 90% busy, and the balancer was still moving directories.
