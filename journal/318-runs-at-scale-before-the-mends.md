# 318. Runs at scale, up to `37cba48`

These stood in `docs/scale.md`, which now has only the latest. Journals [270](270-kestrel-on-separate-machines.md) and [315](315-the-final-run-at-full-size.md) have the later ones.

All but the last section is on RADOS with three copies and TLS. Every answer was checked: no run had a wrong one, evicted a live client or
deposed a healthy server. The commit is `47adeac` unless another is named.
**All are from before [the mends](155-what-the-mends-cost.md).**

| Aim | Result | |
|---|---|---|
| 1.8 billion entries | 1,839 million, imported in under 3 minutes | met |
| 12,000 clients at 250,000 requests/s, through a killed server and a lost machine | 249,839/s; longest wait 2.1 s | met **with even load** |
| 250,000/s with 30% on one rank (`37cba48`) | 250,002 and 246,999/s; 220,000 held in every run | met **in one run of two** |
| p99 of 5 ms for reads and 25 ms for safe replies (`37cba48`) | 135 and 176 ms in the better run; 11 and 16 ms at 50,000/s | **missed** |
| A stall of 3 s at most when the busiest rank is killed (`37cba48`) | Longest waits of 1.9, 2.2 and 2.3 s | met **at 220,000/s** |
| The same when a busy rank's machine is lost | 3.1 s at 150,000/s. At `37cba48`, with 2 ranks: active in 1.6 s, but calls waited up to 15.6 s while it caught up, [probably as TCP backed off](#a-link-that-drops-packets) | **missed** |
| 80% of linear from 1 to 16 ranks | 96% or more | met |
| 1,000,000 requests/s (`37cba48`) | 1,117,000 to 1,138,000/s, with even load, for 10 s | met |
| A silent OSD machine stalls writes under 10 s | 5.9 to 6.2 s with the shipped timers (6.9 to 8.6 s on one machine), 24 s without | met |
| 100 bytes a stored file | 49 to 53 | met |
| 150 bytes a cached file | 100 in the cache, 124 to 126 in the whole process | met |
| 112 million files in 4 GiB | 1.4 GiB at the peak | met |
| The stall does not grow with the files (`bcabeaf`) | 0.08 to 0.10 s for 1, 10 and 112 million | met |
| A directory of 10 million does not stall its rank | Others waited 0.16 s at most | met |
| The balancer reaches 70% in 2 minutes, and stops | 82 to 95% with 15 ranks and 6,144 clients; its last move was by 110 s | met |

## Importing

[`rankfs import --generate`](../docs/importing.md#names-without-contents) makes the files for these runs.
112 million generated files took 40 to 50 s on one machine of 8 cores. `rankfs check` then found no problem in three
such namespaces, in 6.6 to 8.1 minutes each. It was **not** run on the 1.8 billion, for which it would need about 180 GB
of temporary files. Listings were tested only up to 20,000 entries.

## One rank of 112 million files

Each run had an otherwise idle machine of 8 cores to itself, which also ran Ceph and the clients.

`rankfs bench archive --store rados --ranks 2 --seed N --workers 2`, for seeds 1, 2 and 3, at `969da54`: 256 clients in a
closed loop look up files by path, and check each one's mode and size. A look-up in a directory new to the client is several
requests. The last column is `73f5860`, before [blocks were made denser](56-denser-blocks-and-cold-look-ups.md),
on the same machines, whose speed drifts by up to a third.

| Popularity | Look-ups/s | Requests/s | p50, ms | p99, ms | Look-ups/s before |
|---|---|---|---|---|---|
| 1/n, with files of like popularity together | 31,569, 30,591, 21,886 | 73,392, 71,049, 50,964 | 6.9, 7.6, 11 | 31, 29, 37 | 22,120, 22,011, 19,703 |
| 1/n, scattered | 14,693, 16,611, 16,104 | 49,499, 55,982, 54,467 | 19, 17, 17 | 45, 39, 40 | 12,646, 11,800, 10,666 |
| Even, so nearly all cold | 7,581, 9,344, 7,539 | 29,245, 36,013, 29,251 | 34, 28, 35 | 53, 42, 51 | 6,787, 6,050, 5,812 |

- A cold look-up is 1.9 reads from Ceph, whose three OSDs share these 8 cores. They are the limit: the rank's own thread
  was a third busy when we looked.
- The holder's peak was 1,417 to 1,445 MiB, and its standby's at most 1,266.
- A stored file takes 48.8 bytes, directories included (52.8 in ranks of 1 and 10 million). These files have no
  contents. One that has needs another row, stored and cached, which was not measured.
- Reading 4 million files once grew the cache by 99.8 bytes a file, and the process by 124.0, 124.2 and 126.0 (before:
  163 to 166). The process's share includes the cache of rows, whose fixed 32 MiB is 8 bytes a file here.

`rankfs bench failover --ranks 2 --files N --faults 1 --calm 15 --rate 10000 --seconds 10`, for seeds 101 to 103, at `bcabeaf`. A quarter of the
jobs' inputs are imported files. The p99 of reads counts as normal from the first of five reports in a row, 0.2 s apart,
in which it is at most twice what it was before.

| Files | Stall, s | p99 normal after, s |
|---|---|---|
| 1 million | 0.087, 0.086, 0.081 | 0.4 in all |
| 10 million | 0.099, 0.081, 0.081 | 0.4 in all |
| 112 million | 0.090, 0.096, 0.084 | 0.4 in all |

## A directory of 10 million entries

`rankfs bench big-directory --store rados --seed N`, for seeds 1, 2 and 3, at `969da54`. Each had an otherwise idle machine of
8 cores, which also ran Ceph and the clients; the OSDs' files need 24 GiB of disk. 2,048 clients fill and empty the directory
as fast as they can, while 16 others on each rank make 10 safe changes a second each.

| Stage | Took, s | Longest wait of the others, ms |
|---|---|---|
| Fill | 176, 133, 160 | 127, 94, 82 |
| List | 14, 13, 12 | 27, 23, 16 |
| Move to another rank | 337, 310, 287 | 104, 106, 89 |
| List again | 12, 12, 11 | 30, 32, 29 |
| Empty | 270, 215, 240 | 157, 95, 102 |
| List the emptied directory | 6.1, 3.7, 4.4 | 52, 35, 39 |

The others kept their pace, and the holders peaked at 2.4 GiB. The last listing steps over millions of tombstones, until
compaction has removed them. On a machine with a load of 60 to 110, an earlier run at `d4b3817` had waits of up to 2.0 s.

## Small files

`rankfs bench small-files` writes small files to one rank, and deletes nine in ten at random. A disk of 24 GB held either ten million
very small files or half a million of realistic sizes, so there are two runs, each on an otherwise idle VM of 8 cores.

| Files | Median size | Store | Objects | Space afterwards, against the contents kept | Longest wait meanwhile |
|---|---|---|---|---|---|
| 10,000,384 | 600 B | Local | 2,659, with packs of 8 MiB | 1.51 times | 250 ms |
| 500,224 | 3 KB | RADOS, erasure-coded | 1,833 | 1.57 times | 111 ms |

`rankfs bench flood` writes them as fast as a rank lets it. In six runs on RADOS, a takeover stalled calls for 0.39 s at most, or 0.47 s with no standby. Other
clients' p99 grew at most 1.9 times for a safe change, and 2.2 times for an early reply. To keep to that, a rank takes only 64 KiB of contents in each
append while other clients are waiting for its journal, which was 1,200 to 2,400 files a second. [The journal](138-what-packs-cost.md) has the rest.

## On separate machines

79 virtual machines: 32 servers and 24 load generators of 8 cores, and 20 OSDs and 3 monitors of 4. **Their traffic goes
through tunnels that use their own cores, with round trips of about 2 ms,** so no latency here is what a real network
would give. When the busiest rank was saturated, its machine's tunnel took a whole core and the rank's own thread about
three quarters of one. So a rank's ceiling, about 50,000 requests/s at `47adeac` and 70,000 at `37cba48`, is probably the
network's.

`37cba48` ran on another 79 machines, where the 12 coolest ranks' standbys had 2 cores. Processors may differ twofold, and
the two commits did not run alternately, so not all of the gain need be the code's.

Every generator runs the same command with `--cluster DIR --part I/24 --workers 6 --keep --json`, and `rankfs bench merge`
adds the results up.

### From 1 to 16 ranks

`rankfs bench pipeline --even --ranks N --clients 768×N --seconds 10`, in a closed loop. Cache hits, a tenth as many
again, are not counted.

| Ranks | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Requests/s | 48,098 | 108,725 | 217,002 | 444,858 | 799,407 |
| | 41,088 | 100,779 | 206,631 | 428,104 | 809,703 |
| | 42,709 | 104,272 | 209,293 | 417,087 | 810,737 |

![Requests per second against ranks](../docs/scaling-machines.svg)

The single rank was slower than the average of two, so the fairer base is two ranks: 16 reach 96% of eight times that.

At `37cba48` only 16 ranks were measured, on the cluster of 1.8 billion entries, though these jobs read none of them. They
served **1,117,377, 1,137,609 and 1,124,985 requests/s**, with reads at 8.1 to 8.3 ms (p50) and 34 to 37 ms (p99). That is
37,300 to 38,500 requests per core-second of the holders, and 29,800 to 31,300 of all daemons.

### 1.8 billion entries

`--files 112500000 --everywhere` had 16 generators import a rank each, in 111 to 154 s. That made 1,839 million inodes,
in 82 GiB before replication. All these runs have 12,000 clients, and a quarter of their inputs are imported files.
Latencies count from when a call was due, so they include falling behind.

#### `kestrel` at `37cba48`

`rankfs bench kestrel --faults 0 --rate N`, for 20 to 45 s after 18 s of warming up. The busiest rank had 28 to 29% of the
requests. Cache hits, 7 to 10% as many again, are not counted.

| Offered | Served | Read p50 / p99, ms | Safe p50 / p99, ms | Longest wait, s | Requests per core-second: holders | All daemons |
|---|---|---|---|---|---|---|
| 50,000 | 50,018 | 2.7 / 11 | 9.3 / 16 | 0.3 | 11,600 | 3,400 |
| 120,000, first after the import | 119,900 | 3.5 / 41 | 11 / 63 | 1.1 | 14,500 | 6,000 |
| 220,000 | 219,724 | 4.9 / 122 | 14 / 150 | 0.6 | 18,900 | 9,400 |
| | 219,940 | 4.6 / 78 | 14 / 120 | 1.1 | 20,000 | 9,800 |
| | 219,998 | 4.8 / 118 | 15 / 140 | 1.1 | 19,600 | 9,900 |
| 250,000 | 246,999 | 6.8 / 3,162 | 22 / 3,113 | 1.3 | 17,800 | 9,600 |
| | 250,002 | 5.2 / 135 | 15 / 176 | 1.6 | 21,000 | 10,700 |

- **No rate that we tried holds reads to 5 ms.** Safe replies are within 25 ms at 50,000/s, and not at 120,000.
- The two runs at 250,000 had the busiest rank on different machines. In the first its tunnel was 99% busy, and the rank
  fell behind at 68,400 requests/s. In the second the tunnel was about 95% busy, and the rank served 73,300.
- In the second, the holders used 11.9 cores, the OSDs 10.6, the standbys 0.6 and the monitors 0.2. These are the
  processes' own times, without the tunnels. The OSDs used 10 to 11 cores at every rate.
- Single calls waited up to 1.6 s with no fault, at cool ranks too. There the whole rank paused; why is not known
  ([journal 63](63-waits-with-no-fault.md)).

Three more runs at 220,000/s each had the busiest rank's server killed with SIGKILL. The longest wait counts from a call's
actual start, and is that of any call in the run. The other times are the monitors'.

| Served | Longest wait, s | Kill to decision, s | Replay | Resolve | Reconnect | Client replay | Read p99 over the 20 s, ms |
|---|---|---|---|---|---|---|---|
| 219,905 | 1.92 | 0.12 | 0.02 | 0.02 | 0.41 | 0.01 | 516 |
| 219,471 | 2.24 | 0.11 | 0.08 | 0.01 | 0.50 | 0.01 | 1,507 |
| 220,377 | 2.25 | 0.16 | 0.04 | 0.02 | 0.32 | 0.01 | 590 |

So the rank was active 0.5 to 0.7 s after the kill, and the slowest calls took well over a second more; we did not find
where. In the second run, some calls to seven ranks that had not failed also waited 1.8 to 2.1 s.

**A lost machine was not measured at this size.** One run on 16 other machines gave the busiest rank a like load, 63,000
requests/s and 6,300 sessions: `kestrel --ranks 2 --clients 8400 --rate 96000 --files 10000000 --everywhere`, for 120 s.

- The monitors decided 1.05 s after that rank's machine was destroyed. Replay, resolve and rejoin took 0.06 s together and
  reconnect 0.50, so it was active after 1.6 s. At about 2.6 s no call from before the takeover was still waiting.
- The clients then made up their arrears, which kept the new holder's tunnel 90 to 99% busy. For about 35 s single calls
  waited for seconds, and **the longest, which began 20 s after the loss, took 15.6 s**. The other rank's took 0.53 s at most.
- Three generators' longest waits were about 15.5 s, two's 7.8 and one's 4.0. Those are the steps by which TCP backs off.
  We did not count retransmissions in that run, but [a stand-in](#a-link-that-drops-packets) shows the same steps, and why.
- The run served 96,012 requests/s over all, with a p99 of 3.2 s for reads.

#### Earlier runs, at `47adeac`

| Run | Offered | Served | Read p50 / p99, ms | Safe p99, ms | Longest wait |
|---|---|---|---|---|---|
| `pipeline --even --ranks 16` | 250,000 | 249,730 | 5.0 / 101 | 137 | 1.0 s |
| The same; a server is killed, and 15 s later another's machine destroyed | 250,000 | 249,839 | 4.7 / 226 | 246 | 2.1 s |
| `kestrel --faults 0`, twice | 250,000 | 217,873, 220,017 | 10 / 19,000 and 14,000 | 19,000 and 14,000 | 1.2, 1.4 s |
| `kestrel --faults 0`, with both faults, at the two busiest ranks | 150,000 | 147,717 | 5.0 / 4,325 | 4,260 | 3.8 s |

With even load, calls to the killed server's rank waited 0.80 s at most, and those to the lost machine's 1.84 s. The 2.1 s
was a call to rank 0, which did not fail; why it waited is not known. With skewed load the two ranks' waits were 3.79 and
3.14 s, against an aim of 3. Each run with faults was made once.

### A silent OSD machine

The even load above, while one OSD's machine is cut off from all the others, and Ceph is left to find that out. [The monitors' watch](../docs/operating.md#a-silent-osd) has been measured on one machine only. The longest wait of any call:

| Ceph's timers | Stall, s |
|---|---|
| Default | 24.0, 24.0 |
| `deploy/ceph/fast-failover.conf` | 6.0, 6.2, 5.9 |

Every rank stalls, since each has cold blocks on every OSD. After the second default run's measurement had ended, the
OSD came back, and **some calls then waited about 59 s**. Ceph reported five placement groups stuck in peering for that
time, during which its timers were also changed and another OSD was cut off. That delay also made three runs with the
shipped timers miss their faults, so they were discarded.

Under `kestrel --rate 150000` on one machine of 32 cores, at `ce59fc7`, with the shipped timers and one of three OSDs stopped by signal, the
longest waits were 6.9, 8.6 and 8.2 s. Nobody was evicted or deposed.

### The balancer

`rankfs bench balance --ranks 15 --clients 6144 --seed N`: 60 projects with skewed load, first pinned by hand and then
all on rank 0. These runs had machines of their own, of 4 cores each: 15 servers, 10 generators, and 3 for Ceph and the
monitors. Their traffic goes through the same tunnels. No answer was wrong.

| Code | Seed | Pinned, requests/s | One rank | 30 s | 1 minute | 2 minutes | 3 minutes | Last move by |
|---|---|---|---|---|---|---|---|---|
| `ad9551e` | 3 | 472,819 | 18% | 94% | 94% | 95% | 95% | 90 s |
| | 1 | 518,580 | 18% | 88% | 87% | 82% | 86% | 100 s |
| `0bdc565` | 2 | 479,459 | 17% | 92% | 92% | 90% | 92% | 110 s |
| `915ddd4`, before | 1 | 405,169 | 15% | 16% | 17% | 56% | 67% | still moving |
| | 2 | 443,874 | 15% | 15% | 23% | 72% | 85% | still moving |
| | 3 | 474,463 | 14% | 13% | 15% | 48% | 49% | still moving |

- A move empties caches, which makes more requests of the same work. Counted in the jobs' own calls, the shares at two
  minutes were 90, 96 and 83%, against 48, 62 and 40% before.
- The first three were built on `2eca084`, before those two commits were rebased. They include other work on speed, which
  the shares do not credit.
- An earlier run of the old code, on other machines, reached only 11% in two minutes.

**It is on in a new cluster, and acts only for a rank that is busy for 70% of the time** ([journal 271](271-short-of-time-by-its-turns.md)). The runs above are older than that rule.
`rankfs bench hot-spots` moves 30% of a steady load to one file and then to one subtree, with no pins. Pins are still
faster: it cuts up any subtree that is more than a rank's share, which here doubled the cross-rank transactions.
[Journal 43](43-moving-out-of-an-overload.md) has the design.

## A link that drops packets

**This is a stand-in on one machine. The run on separate machines has not been repeated.** `scripts/bad-links` puts each server behind a
link of 85,000 packets a second, in a network namespace. 8,400 clients offer 40,000 requests/s to two ranks on the local store, which
nearly fills the busier one's link, and then that holder is cut off. The longest wait in seconds, for seeds 1 to 3:

| Link | `a0887da` | With the socket options of `e9c5555` |
|---|---|---|
| A queue of 2,000 packets | at least 31, 31, 28 | 10.3, 12.9, 12.0 |
| A queue of 20,000 | 2.8, 2.9, 3.1 | 3.5, 2.9, 3.0 |
| Room to spare and no takeover, but 5% lost at random (2,000 clients) | 2.5, 3.2, 3.3 | 1.2, 1.2, 1.3 |

With the long queue nothing is dropped, and what remains is the takeover through so slow a link.
Clients that make up arrears keep a packet each in flight. If the link is slower than the rank and its queue cannot hold them all, it drops
some, and TCP doubled its wait for each loss in a row. Now it tries six times evenly, and then, on Linux 6.15 or later, every second.
**Behind a full link with a short queue, the aim of 3 s is still missed.** These runs used the tests' build, on 12 cores of a machine with a load
of 15 to 50. [Journal 62](62-a-link-that-drops-packets.md) has the evidence, and what else was tried.
