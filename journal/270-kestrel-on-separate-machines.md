# 270. Kestrel's load, and deaths under it, on separate machines

## The question
This was written before any machine was borrowed.

**Does Kestrel's load hold on separate machines, and what does each kind of death cost at that load?**
One machine of 32 cores cannot say. It serves half of the 250,000 requests a second, since servers, Ceph and 12,000 clients share its cores.
Its disk holds a sixteenth of the files. Its "silent machine" is a stopped process, whose kernel still acknowledges packets.
And the last runs on many machines are older than witnesses, racks, spare connections and the watch on OSDs. They left two things open:
waits of 1.6 s with no fault ([journal 63](63-waits-with-no-fault.md)), and of 15.6 s after a lost machine ([62](62-a-link-that-drops-packets.md)).

## The fewest machines that answer it
| | Machines | Cores each | Why |
|---|---|---|---|
| Servers | 32 | 8 | 16 holders and 16 standbys, which must die one at a time. Any may get the busiest rank, which took about 5 cores with its tunnel |
| OSDs | 18 | 4 | Three copies of 1.8 billion files are 250 GiB, and a disk has room for 22 |
| Monitors, rankfs's and Ceph's | 3 | 4 | One in each rack |
| Generators | 20 | 6 | A tunnel carries about 60,000 requests a second, and the peak is 1,000,000 |
| Mounts | 2 | 4 | The pipeline, and timed calls through the kernel |
| A compute node that dies | 1 | 2 | 1% of the clients |

They were held for under 40 minutes, which took 297 core-hours.

## How it ran
`37bfc8b1`, optimised without LTO, on Ceph 16.2 with a copy in each of three racks. The load was `rankfs bench kestrel --faults 0 --files 112500000 --everywhere` in 101 parts.
The last part ran on the node that dies, and is left out, so a full rate is 99% of the offered one. A silent machine's packets were dropped. Each run was made once.

**The machines were poor, and that limits every figure.** Under load their hosts stole up to 4.8 of a machine's 8 cores, and often 1 or 2. A small write to Ceph took 20 ms on average, and 5.6 at best.
All traffic goes through a tunnel with one thread, and the busiest rank's dropped packets from 30,000 requests a second up. A rank's import took about 350 s, where earlier machines took 111 to 154.

## The load does not hold
| Load | Offered | Served | Longest wait, s |
|---|---|---|---|
| 30% on one rank, just after the import | 250,000 | 194,000 | 2.8 |
| 30% on one rank | 150,000 | 141,000 | 1.6 |
| The same with `huge_pages`, on another machine | 150,000 | 133,000 | 3.4 |
| 30% on one rank, with no imported files | 250,000 | 192,000 | 3.0 |
| The same by `44879182` with LTO, on another machine | 250,000 | 205,000 | 2.0 or more |
| Even | 250,000 | 243,000 | 1.5 |
| Even, 18,000 clients, no imported files | 1,000,000 | 394,000 | 2.3 |

Each lasted 25 to 40 s. Ten minutes of a rate that falls behind would have shown no more. All runs from the third on, but the even 250,000, had `huge_pages` if the build knows it.

**The busiest rank ends at about 40,000 requests a second,** where `37cba48` had 70,000 on the earlier machines. I first took that for our own doing, so `44879182` was run beside it. It did little better: most of the loss is the machines'.
But not all. The busiest rank's engine and its tunnel were both about 90% busy, with a flat profile. The second rank's engine was 87% busy, and under 50% in the old build. Readers answered 12% of the busiest rank's queries.
46% of its changes waited for the store for want of an intent, since a job that is behind comes back to a directory after more than two seconds. A request took 3.6 packets, and 40% of those that two sampled sockets sent were bare acknowledgements.

## What each death cost
The longest wait of any call of a live client, in seconds. In brackets is that of 32 clients of real mounts. With no fault, the longest in a typical second was 0.9 to 1.3 s: a link between two ranks.

| Goes silent | At 100,000 a second | At 60,000, with quicker timers for Ceph's monitors |
|---|---|---|
| The busiest rank's holder | 3.0 (2.3) | **10.0** (3.8), with no standby of its own |
| An OSD | 2.0 | 2.1 (1.7) |
| The leading monitor, with Ceph's leader and manager | Nothing above the rest | |
| A compute node | 1.7 | |
| A rack | **37** (30) | 5.2 (4.7), and 6.5 (5.2) with Ceph's leader |

No answer was wrong, and no live client was evicted. In these runs only the holders that were cut off lost their ranks.
Two runs of the variant-calling pipeline lasted through the first column and a restart of every daemon, and found the right variants. In the busiest subtree they took 8 or 9 minutes to install, and 4.5 or 4.8 to run.

- **A holder** was given up after about 1.2 s, and its successor was active 0.5 s later. The rest was the queue of 3,500 clients' calls.
- **The rack's 37 s were mostly Ceph's.** Our monitors asked to mark its OSDs down after 2.4 s. But Ceph's had lost one of their own, and had no leader until 15 s. The rank map could be stored only after 25 s. Ten seconds of arrears followed.
  The second column has `mon_lease = 1`, `mon_election_timeout = 0.5`, and clients and OSDs that leave a silent monitor after 2 s. Ceph then had a leader after 2.6 s, the map was stored by 3.2 and the ranks were active by 4.1. Its log shows no election without a fault in those six minutes.
- **The 10 s** came with 15 standbys for 16 ranks, and the rank that went without was the busiest. Its successor had no cache and no spare connections, and its host stole three cores. The monitors do not weigh load when standbys are short.
- Five seconds after the monitor came *back*, calls to the busiest rank waited 2.7 s, while its machine sent 11,000 packets again in a second. The cause is not known.

**More reads at once do not help a warm successor.** I guessed that the queue after a takeover waited for `MAX_READS`. The busiest holder was killed four times at 80,000 a second, by turns on the same two machines.
With 64 reads the longest waits were 2.1 and 2.4 s, and with 512 they were 2.3 and 2.4. A cold successor was not tried.

## What else it showed
- **Waits with no fault follow the host.** Rank 12 had waits of 2 s for a minute, with little to do, while its host stole 4.8 cores. That need not have been journal 63's cause.
- **20,000 sessions could not be tried.** Rank 0 has every client, and these machines allow a process 20,000 descriptors. I had restarted all daemons before I saw why that run stood still.
  Rank 0 then changed hands several times, and one successor aborted ([G540](bug-G540-a-server-out-of-descriptors-aborts.md)).
- **32 busy jobs on one mount waited 3 to 5 s for each turn,** on every rank. With four to a mount it was 0.4 to 0.6 s. Linux lets a mount make one rename between directories at a time, and each of these jobs' steps has one. With the same jobs on one machine afterwards, 409 of 640 samples found a job waiting for that lock.

## For the next run
Try the machines first: their steal, and the time of a small write to Ceph. Prepare Ceph's monitors. Give the hot subtree no pin, so that the balancer may split it, or its one rank decides everything. Stay below 19,000 clients.
