# 462. Where the time goes at full size

## The question
This was written before any machine was borrowed.

**Do 250,000 requests a second hold for ten minutes with the balancer on, which calls wait and for what, and what gives way first under more load?**
[The last run](315-the-final-run-at-full-size.md) served 235,900, and had waits of 47 and 72 s that [six tries on one machine](bug-G630-calls-starve-after-a-split.md) have not shown again. Nothing then said which calls those were. Now clients and ranks log them.
One machine of 32 cores cannot answer: it serves about a third of that rate, its disk holds a sixteenth of the files, and a stopped process's kernel still acknowledges packets.

## The fewest machines that answer it
Those of the last run, so that the two compare: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, and one machine of 4 for mounts. A quarter of the size would not give the table for the full one.

## How it ran
`bec01b4e` with the new logs and counters, built for release, with default settings, on Ceph 16.2 with a copy in each of three racks. It took 328 core-hours in all. Each run was made once.
The load was `rankfs bench kestrel --faults 0 --files 112500000 --everywhere --unpinned --seconds 600 --then 250000:170`, in 20 parts: **1,838 million inodes, 12,000 clients and 16 ranks, with the balancer on.** Beside it, 16 jobs ran through four mounts.

**The machines were uneven.** Their hosts stole up to 4.5 of 8 cores for minutes on end. All traffic went through a tunnel with one thread, and a round trip took about 3 ms. A lone write of 4 KiB to the idle Ceph took 11 ms on average.

## The table
### Against the limit
The job is ten minutes' work, which is 150 million requests.

| | Requests a second | Seconds for the job | Times the limit |
|---|---|---|---|
| As it is offered | 250,676 | 600, and 609 for the last client | |
| Flat out, from a minute in which 1,000,000 were offered | 404,900 | 370 | **2.6** |
| The same without [shadow queries](#shadow-queries), which do no work | 355,600 | 422 | 3.0 |
| **The limit: the holders' links** | 1,060,000 | **142** | 1 |
| If it were the holders' cores | 1,500,000 | 100 | |
| If it were the clients, which make one call at a time | 3,600,000 | 42 | |

- **Links.** The most that any holder served was 38,800 requests a second, with its tunnel and interrupts on about a whole core. A request took 3.4 packets, counted on one holder, so a link carries about 132,000. A request needs two, and there are 16 links.
- **Cores.** A holder's process used 85 µs for a request, and the holders have 128 cores.
- **Clients.** A request needs a round trip, and each step of 38 requests needs one write to Ceph.

### Each phase
Seconds until so many of the 20 generators' machines had finished. For a fault it is each machine's longest wait.

| Phase | Half | 90% | The last | Why the last were last |
|---|---|---|---|---|
| Import 112.5 million files each, on nine of the machines | 237 | 250 | 250 | No tail. Each used 0.65 of a core. [Seven others](#what-went-wrong-with-the-run) took 219 to 229 |
| Connect 12,000 clients | 0.8 | 0.8 | 0.8 | |
| Make the jobs' 432,000 files and directories | 5.9 | 6.0 | 6.0 | |
| **Ten minutes of load,** until a machine's slowest client has done its share | 600.4 | 600.7 | 609.4 | A slower machine: its host took 3.1 of its 6 cores in the last ten seconds |
| A holder goes silent (the aim is 2) | **2.4** | 2.5 | 8.1 | The monitors gave its rank away after 1.4 s. The last was again a generator whose host took 3.3 cores |
| An OSD goes silent (2) | 1.9 | **2.4** | 3.0 | Two generators had lost 2 cores or more |
| A rack goes silent, with four holders and the leading monitor (5) | **5.4** | 5.7 | 6.1 | Waiting for others: the ranks were given away after 3.4 s, once Ceph could store the map |
| The next 12 s | 5.8 | 6.4 | 7.1 | More work on a slower machine: nearly all were look-ups of rank 1's archive, whose successor had a cold cache and lost 4.1 cores |
| The rack comes back | 4.2 | 4.7 | 4.9 | Not traced. That successor was still short of cores |
| Audit | 0.8 | 0.8 | 1.0 | |

Through the mounts, the longest waits were 1.0 s in the ten minutes, 2.2 for the holder, 0.4 for the OSD, 4.3 for the rack and 1.4 as it came back.
No answer was wrong, no live client was evicted, and only the five holders that were cut off lost their ranks.

### Single calls
In the ten minutes, from their actual start, and without cache hits.

| Call | Typical, ms | The slowest 1%, ms | Of the clients' time |
|---|---|---|---|
| **All 82 million** | **14** | **272** | **38%** |
| `stat` | 9.6 | 164 | 15.2% |
| List | 6.9 | 117 | 0.7% |
| Create | 13 | 156 | 1.2% |
| Link | 133 | 520 | 8.0% |
| Rename | 22 | 266 | 2.0% |
| Unlink | 54 | 403 | 9.0% |
| `fsync` | 23 | 125 | 1.6% |

**The longest took 8.4 s, and 5,057 took over 2 s,** in nine episodes. In each, some machine had lost from 1.3 to 4.5 cores to its host. In all but the first, which was the balancer's split, that machine had 680 to 3,600 TCP timeouts a second, against a usual 15.
Arrears came and went with the stolen cores, and did not grow over the run. About 400 clients were up to a minute behind while rank 7's host, and later rank 11's, took 4 cores.

### Where the time went
Shares of each machine's cores in the ten minutes, from the kernel's counters. *Sending* is our processes' time in the kernel, interrupts and the tunnel. *Other* is mostly the virtual machine's own threads for the network.

| Machines | Computing | Sending | Other | Stolen | Idle | The disk was busy |
|---|---|---|---|---|---|---|
| 16 holders | 12% | 16% | 10% | 9% | 53% | 0% |
| 16 standbys | 1% | 4% | 3% | 7% | 85% | 0% |
| 21 OSDs | 10% | 16% | 4% | 5% | 65% | 23% |
| 20 generators | 14% | 19% | 7% | 8% | 52% | 0% |

A rank's one thread was busy for 50% of the time, and for 71% flat out. On average 4,520 of the 12,000 clients were in a call. The ranks sample what requests wait for, ten times a second:

| They waited for | Clients | Share | Flat out |
|---|---|---|---|
| The network, and the threads at both its ends (what is left) | 1,920 | 42% | 45% |
| Writes to Ceph, with `fsync` | 1,230 | 27% | 22% |
| Another rank, which mostly waits for its own writes | 780 | 17% | 20% |
| The rank's thread | 275 | 6% | 7% |
| A witness | 134 | 3% | 3% |
| Another client's cache | 94 | 2% | 2% |
| A cold read | 84 | 2% | 1% |

**So the machines mostly waited: for packets, and for writes in a row.** Nothing was short of cores or of disk. The memory of three holders that I looked at rose to between 1.5 and 1.8 GiB within six minutes, and stayed there for the other twenty.

## More load, until it broke
The generators' build had no LTO. The first four rows are one run with the balancer on. The last two have `--spread`, and no imported files.

| Ranks, clients | Offered | Served | Of those, shadow queries | Jobs' calls a second | Typical, ms | Slowest 1%, ms | Longest, s |
|---|---|---|---|---|---|---|---|
| 16, 12,000, amid the split | 250,000 | 252,600 | 57,200 | 140,700 | 16 | 823 | 6.6 |
| The same | 350,000 | 327,700 | 50,200 | 213,300 | 21 | 545 | 3.5 |
| | 500,000 | 398,500 | 57,800 | 264,200 | 23 | 465 | 6.0 |
| | 1,000,000 | 404,900 | 49,200 | 268,100 | 26 | 436 | 6.9 |
| 16, 18,000 | 1,000,000 | 316,100 | 83,200 | 212,100 | 19 | 1,196 | **50** |
| 28, 18,000 | 1,000,000 | 630,700 | 241,500 | 331,300 | 27 | 721 | 12.7 |

**The fifth row is a collapse, and it looks like G630.** The logs name rank 11 in all the commonest kinds of call of over 20 s: first "nor sent anything else", and then "it cannot connect". Its host was taking 4 of its 8 cores, and it had 13,000 connections.
It sent 10,000 packets again each second, and served 5,500 requests. The load was then stopped, **and the collapse went on for 25 s more,** with 2,700 served a second while its thread was a quarter busy. [Journal 463](463-a-link-that-collapses.md) follows that up.

At the end of the last row, rank 0's holder was deposed though no fault had been made. I had not fetched the monitors' logs of that run, so the cause is not known.

### Shadow queries
A step of a path that has waited 50 to 160 ms asks every other connected rank for a shadow. Those count as requests, so **every rate here is flattered by them:** by 8 to 23% at 250,000 offered, in the runs that counted them. The ten minutes did not.
I guessed that they were what limits the rate. These ran in turn, with `--spread 3`, for 25 s at 1,000,000 offered:

| Clients ask | Shadow queries a second | Jobs' calls a second |
|---|---|---|
| As today | 64,900 | 275,100 |
| The rank that last answered, and the rest only after four times the slowest recent wait ([patch](462-fewer-shadow-queries.patch)) | 41,300; 44,100 | 287,400; 248,200 |
| Nobody | 0 | 259,100 |

**The guess was wrong, at 16 ranks:** the stolen cores moved the rate more than they did. The patch also lets a path wait up to 2 s for a rank that was slow and then dies, so it was not kept.
They grow with the ranks, though, and were 38% of the requests at 28. A directory's row knows which ranks have its shadows. If answers carried that, most of these queries need not be sent.

## What went wrong with the run
Ceph had put 56 placement groups on two OSDs and 30 on others. So the store was full at about three quarters, and nine imports ended with "nothing was imported". Their space came back by itself. I evened the groups out, and ran those nine again. That cost 5 minutes.

## What stands in the way
1. **Packets.** A request takes 3.4, of which two carry it. On two sampled sockets, 45% of a client's packets were bare acknowledgements.
2. **Writes in a row.** A link takes 133 ms where one write takes 11. 46% of the changes wait for the store: 24% cross ranks, and 21% have no intent. The balancer's split makes many links cross.
3. **A slower machine keeps its rank.** With 4 of 8 cores stolen, rank 7's thread was 59% busy, so the balancer gave nothing away, and the monitors saw no limp. Its standby's host stole 0.2.
