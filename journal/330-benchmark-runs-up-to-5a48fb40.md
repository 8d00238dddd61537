# 330. Benchmark runs up to `5a48fb40`

**The problem.** [The page of benchmarks](../docs/benchmarks.md) had grown to 500 lines. It gave the stall of `failover` at nine commits, and its first table was of code from before the mends. A reader could not tell which figure to expect.

**The choice.** That page now has only the latest measurement of each thing, with its commit. Deleting the rest would have lost the runs that other entries cite, so here is the page as it stood at `5a48fb40`, whole.

On RADOS with three copies, beside CephFS 16.2 with its default timers ([tuned](#against-cephfs), it stalls less).
[scale.md](../docs/scale.md) has the runs on 79 machines, and [How it is measured](#how-it-is-measured) has the commands
and the meaning of each figure.

**Apart from [one section](#after-the-mends), every figure here is from before [the mends](README.md#bugs),** at `97cd377` or at the earlier commit that its section or journal entry names. [Journal 155](155-what-the-mends-cost.md) has what they cost.

| What | Goal | Result | |
|---|---|---|---|
| **[The stall in a takeover](#takeover),** the worst run | | | |
| A server is killed | 1 s | 0.24 s; CephFS 19.4 s | met |
| A server goes silent | 3 s | 1.4 s; CephFS 17.9 s | met |
| Some clients die with the server | 3 s | 0.87 s; in their own directories [0.5 s](#witnesses), or 46 s with no witness; CephFS 63.7 s | met |
| 6,000 clients reconnect, with 2,000 capabilities each | 5 s | 2.9 s | met |
| Two ranks fail amid hundreds of renames between them | 5 s | 1.6 s | met |
| A cold standby replays 4 GiB | 20 s | 11.3 s; once 28 s on an overloaded machine | met **on a quiet one** |
| The last four at once | 30 s | 16.5 s | met |
| **[Through the libraries](#through-the-libraries)** | | | |
| Create, stat and unlink, with a directory for each client | 30 times CephFS | 19, 23 and 38 times | **two of three missed** |
| The same with 256 clients in one directory | 10 times | 25, 35 and 60 times | met |
| One rank's safe changes a second | 100,000 | 32,000 to 39,000 [at `bcfe7ca`](134-rates-overload-and-a-hot-file.md); it was 56,000 to 58,000 | **missed** |
| One rank's reads a second | 400,000 | 116,000 to 133,000 there; it was 190,000 to 209,000, in shorter runs | **missed** |
| 12,000 cold clients [start one sealed environment](132-twelve-thousand-cold-clients.md), without contents, on the local store | 5 s | 3.2 to 4.1 s | met |
| Other jobs' p99 meanwhile | twice the usual | 180 to 310 ms, from 3 | **missed** |
| **[Through mounts](#through-mounts)** | | | |
| Create, stat, unlink and `pipeline`, on 32 cores | 5 times ceph-fuse | 5.2, 19, 29 and 6.0 times | met |
| The same on 8 cores | 5 times | 3.1, 12, 19 and 4.8 times | **two of four missed** |

## Real programs

Five scenarios run real programs through four mounts, with contents, and check the results. They say more about a pipeline's speed than the rates of calls below.

| `rankfs bench` | Runs |
|---|---|
| `command` | The stages of any program. Here it is [Snakemake calling variants](../examples/variant-calling/README.md), with its environment on the file system |
| `workflow` | A driver that hands tasks to other nodes, as Nextflow does. Here 450 tasks, with `--clients 8 --scale 0.5` |
| `programs` | `tar`, `cp -al`, `rm -r` and Python, on Python's own library |
| `streams` | Beside the disk of `$TMPDIR`, one file of 32 MiB and one of 2 GiB: written, read back, read on another node and again, loaded by eight jobs at once, and queried at random |
| `trees` | As an ordinary user, at two sizes, and beside the disk of `$TMPDIR`. `--stages` picks from `software` (`tar`, reading, `cp -al`, `rsync` and `rm -r` of one copy of Python, and of five), `scan` (500 and 10,000 task directories: in order, at random, and `rm -r`), `conda` (two environments from one package, if `micromamba` is installed) and `workflow` |

With `--seal`, the first three run from a [sealed](../docs/environments.md) tree with permanent names above it. `programs` then also starts Python from the tree's own mount and from the local disk.

Give each `--target rankfs-mount --store rados`, or `--target posix:DIR,DIR` for mounts of another file system. `--seal` seals the software first.

`examples/variant-calling/measure disk RANKFS RANKFS,seal MOUNT:MOUNT:MOUNT:MOUNT` times Snakemake as a site runs it: on RADOS through four mounts, as a user who does not own the software, five levels down, and in another scheduling group than the mounts.
These ran in turn on 8 cores of an otherwise idle virtual machine, built with 16 codegen units.

| Snakemake | `44879182` | `889a10d0` | Local disk |
|---|---|---|---|
| Seconds | 183, 208, 202 | **113, 122, 138** | 40, 54, 44 |
| Trips out of the kernel | 15.4 million | 4.6 million | |
| Requests to the rank | 123,000 | 21,000 | |

The goals are 1.5 times the disk's time, and 1.2 times sealed, and **both are missed.** In single runs side by side at `82d2d035`, rankfs took 124 s, or 136 sealed in place, and MooseFS 99 ([journal 253](253-where-the-pipelines-time-goes.md)).
MooseFS keeps its shipped caches, which may be a second stale, and has one metadata server with one copy.
On a writable mount the kernel checks each directory of a sealed tree at every step ([C30](bug-C30-access-allows-too-much.md)), while others are lent to it. That does not touch a tree's own mount or a read-only one.

At `480297a`, `workflow` takes 27 and 28 s, where MooseFS takes 23 and 22. A warm start of Python from five levels down, under permanent names, takes 1.8 times as long as from a local disk. From a sealed tree it takes 1.36 times, and through that tree's own mount 1.16.
[Journal 116](116-what-followers-gained.md) has every run, what it costs other programs, and the goals that are missed.

Before leases, seals and followers, on another machine, `65a4c5f` ran `workflow` in 28 s, MooseFS in 26 and JuiceFS in 16; Snakemake took them 126, 84 and 78 s. There rankfs wrote a file of 2 GiB in 3.4 s and read it on another mount in 3.2 s,
where ceph-fuse took 6.6 and 4.0 s (medians of three). [Journal 100](100-the-baseline-of-the-second-round.md) has those runs.

### Links, removals and shared directories

Seconds for `programs` at `480297a`, in three rounds on one virtual machine of 8 cores, whose speed drifted. [Journal 142](142-intents.md#measured) has more, and a likely loss in parallel creates.

| | rankfs | ceph-fuse | MooseFS | JuiceFS |
|---|---|---|---|---|
| `cp -al` of the tree | 1.7, 1.5, 3.4 | 12.0, 16.2, 12.2 | 2.5, 3.2, 2.7 | 3.8, 3.6, 2.9 |
| `rm -r` of it all | 2.4, 2.0, 4.8 | 10.6, 15.9, 11.9 | 2.7, 4.5, 3.8 | 12.7, 9.2, 9.3 |
| 2,400 small files with random names, in one directory | 0.7, 0.7, 1.1 | 3.5, 5.5, 4.0 | 3.4, 4.5, 3.7 | 3.4, 4.7, 2.8 |

**That lead does not hold for an ordinary user five levels down.** There, on a busy machine, MooseFS links and removes a tree 2 to 6 times as fast as rankfs, and unpacks, reads and scans about as fast if its store is in memory. [Journal 255](255-where-a-trees-time-goes.md#against-the-peers) has those runs.

In `workflow`, 93% of changes get an early reply. Nearly all the rest are links across ranks.

### Small files through mounts

Seconds at `3baf13b`, as medians of three runs in turn on 8 cores, for Python's library: 1,862 files and 93 MB. JuiceFS and MooseFS keep their shipped caches.

| | rankfs | ceph-fuse | JuiceFS | MooseFS | A FUSE file system that does nothing | Local disk |
|---|---|---|---|---|---|---|
| `tar -x` | 7.1 | 10.6 | 15.7 | 14.2 | 0.46 | 0.57 |
| Reading it all on another mount | 1.5 | 9.5 | 3.4 | 3.1 | 0.74 | 0.06 |

`tar` waits for its rank three times for each file, or twice if it is not run by root. `rankfs bench random-io` writes pages of 4 KiB at random, each with `fsync`, about as fast as ceph-fuse does: some 170 a second from one thread.
It reads them at nine tenths of ceph-fuse's rate in a file of 1 GiB, and faster in a small one. [Journal 119](119-messages-and-trips-for-a-small-file.md#the-results) has every run, and the aims that they miss.

## Takeover

![Operations per second through the death of the busiest rank's server](takeover.svg)

### After the mends

`rankfs bench SCENARIO --store rados --seed 901`, at `5711b2c`. The servers have not changed since. One machine of 32 cores held everything, **and ran other checks meanwhile.** Every run at full size is here, and none had a wrong answer or an evicted live client.

| Scenario | Stall, s | Other ranks, s | Of that, replay | The machine's load | Notes |
|---|---|---|---|---|---|
| `storm` | 1.7 | 0.03 | 0.10 | About 30 | The clients had only 2.6 million capabilities, about 440 each, and not the 2,000 that the scenario aims at |
| `double-failure` | 1.4 | 0.06 | 0.09 | About 25 | 602 transactions were prepared |
| `long-journal` | 12.1 | 0.55 | 11.2 | About 80 | 4,110 MiB of journal |
| `worst-day` | **84.5** | 0.60 | 61.8 | 130 to 150 | **Missed 60 s, and a healthy server was deposed:** [G45](bug-G45-worst-day-took-85-s.md). Its store was in memory |
| The same again, to get logs | 13.0 | 0.21 | 9.8 | About 50 | |
| `worst-day --witnesses 0` | 15.9 | 0.43 | 12.3 | About 100 | |

### Each scenario

`rankfs bench SCENARIO --store rados --seed N`, for seeds 901, 902 and 903, at `5f54c3b`. One machine of 32 cores held all of Ceph, the servers
and the clients, and ran nothing else. The last two rows ran side by side on it, and `long-journal`'s store was in memory.
Every run met its goal. None had a wrong answer, an evicted live client or a deposed healthy server, and none was repeated or left out.
In seconds, the worst of each run, and the phases of the worst of all:

| Scenario | Goal | Stall | Other ranks, at worst | Replay, resolve, reconnect, rejoin, clientreplay | Notes |
|---|---|---|---|---|---|
| `failover` | 1 | 0.18, 0.21, 0.18 | 0.07 | 0.06, 0.01, 0.01, 0, 0.01 | 20 kills a run |
| `silent` | 3 | 1.24, 1.24, 1.24 | 0.07 | 0.05, 0.01, 0.01, 0, 0 | Stopped by signal |
| `handover` | 0.25 | 0.17, 0.16, 0.16 | 0.07 | 0.01, 0.01, 0, 0, 0.01 | |
| `double-failure` | 5 | 1.56, 1.62, 1.55 | 0.06 | 0.15, 0.01, 0.12, 0, 0 | |
| `storm` | 5 | 2.21, 2.86, 1.62 | 0.45 | 0.05, 0.01, 0.52, 0.01, 0 | 12 million capabilities back in 2.6 s, in 626 MiB more |
| `dead-clients` | 3 | 0.77, 0.78, 0.70 | 0.12 | 0.08, 0.01, 0.47, 0, 0 | 45.5 s inside the dead clients' grants |
| `long-journal` | 20 | 11.3, 10.3, 10.5 | 0.17 | 11.08, 0, 0.02, 0, 0 | 4,933 MiB more |
| `worst-day` | 30 | 13.3, 13.8, 16.5 | 0.60 | 11.84, 0.01, 0.27, 0.01, 0.01 | Back in 14.9 s, in 5,434 MiB more; 23.5 s inside dead clients' grants |

The worst stall of three runs at two later commits and two earlier ones, each on such a machine, and with nothing wrong, evicted or deposed:

| | Seeds | `failover` | `silent` | `handover` | `double-failure` | `storm` | `dead-clients` | `long-journal` | `worst-day` |
|---|---|---|---|---|---|---|---|---|---|
| `84ce405` | 921, one run only | 0.12 | 1.23 | 0.12 | 1.37 | 1.82 | 0.66 | 8.7 | 11.4 |
| `44fdaba` | 911 to 913 | 0.18 | 1.26 | 0.13 | 1.44 | 2.14 | 0.74 | 9.7, one run | 10.6, one run |
| `18e9206` | 701 to 703 | 0.24 | 1.25 | 0.18 | 1.52 | 2.94 | 0.87 | not run | not run |
| `0c953bb` | 401 to 403 | 0.20 | 1.27 | 0.18 | 1.43 | 2.30 | 0.76 | 10.3 | 12.4 |

**At `5f54c3b` and at worst, `worst-day` is 4 s slower than at `0c953bb`,** `long-journal` 1 s and `double-failure` 0.2 s. `storm` is 0.6 s slower, and over a second slower than in the next table.
The commits did not run in turn on one machine, so we do not know whether the code or the machine is the cause. The runs at `44fdaba` point to the machine: its servers hardly differ.

Earlier, at `bcabeaf`, with seeds 101 to 103, and again with nothing wrong, evicted, deposed or left out. Each seed on 8 cores had an idle virtual machine of its own,
and their speeds differ by up to twofold.

| Scenario | Cores | Goal | Stall | Other ranks, at worst | Replay, resolve, reconnect, rejoin, clientreplay | Notes |
|---|---|---|---|---|---|---|
| `failover` | 32 | 1 | 0.18, 0.17, 0.16 | 0.07 | 0.06, 0, 0.01, 0, 0 | 20 kills a run |
| `silent` | 32 | 3 | 1.20, 1.24, 1.22 | 0.07 | 0.01, 0, 0, 0, 0 | Stopped by signal |
| `handover` | 32 | 0.25 | 0.13, 0.14, 0.14 | 0.06 | 0.01, 0, 0, 0, 0.01 | |
| `double-failure` | 32 | 5 | 1.38, 1.33, 1.53 | 0.06 | 0.09, 0.01, 0.13, 0, 0 | |
| | 8 | 5 | 1.43, 1.62, 1.63 | 0.09 | 0.03, 0.03, 0.21, 0, 0 | 620 to 834 transactions prepared |
| `storm` | 32 | 5 | 1.71, 1.60, 1.70 | 0.24 | 0.04, 0.01, 0.51, 0.01, 0 | 12 million capabilities back in 1.7 s, in 631 MiB more |
| `storm --rate 20000` | 8 | 5 | 1.53, 1.59, 1.56 | 0.41 | 0.01, 0, 0.54, 0.01, 0 | Back in 1.7 s, in 567 MiB more |
| `storm --standby-cores 2` | 8 | 60 | 3.25, 4.65, 2.27 | 1.29 | 0.02, 0, 0.54, 0, 0 | Back in 4.5 s, in 543 MiB more |
| `storm --capabilities 5000` | 32 | 60 | 3.60 | 0.17 | 0.04, 0.01, 0.52, 0.01, 0 | One run. 30 million back in 3.6 s, in 976 MiB more |
| `dead-clients` | 32 | 3 | 0.73, 0.75, 0.72 | 0.11 | 0.08, 0.01, 0.47, 0, 0 | 45.4 s inside the dead clients' grants |
| `dead-clients --rate 20000` | 8 | 3 | 0.63, 0.69, 0.64 | 0.13 | 0.02, 0.02, 0.50, 0, 0 | 45.0 s inside them; they had 0.3 to 0.4% of the operations |
| `long-journal` | 8 | 20 | 6.7, 9.9, 7.8 | 0.20 | 9.74, 0.01, 0, 0, 0 | 4,872 MiB more |
| `worst-day` | 8 | 30 | 10.6, 15.8, 10.9 | 3.74 | 13.26, 0, 0.42, 0, 0.01 | 5,367 MiB more; 41.8 s inside dead clients' grants |
| `worst-day --rate 20000` | 8 | 30 | 12.3, 12.3, 13.9 | 2.92 | 11.98, 0.02, 0.43, 0, 0.01 | 5,463 MiB more; 13.4 s inside them |

A long replay needs its processor: on a machine with a load near 100, `long-journal` once took **28.0** s, at `42e69ed`.

### Whichever machine dies

`rankfs bench machines --store rados --faults N --seconds 3 --calm 1`, with everything on 8 cores of **one machine:** four ranks in three racks, and three OSDs in memory. The library has 600 clients at 12,500 requests a second.
Each rack has one of Ceph's three monitors, and Ceph has only the timers that `init` gives it. The longest wait of any live call, in seconds, at `f30aa3a9` without LTO. No call had a wrong answer.

| What falls silent | Goal | Faults | Median | Worst |
|---|---|---|---|---|
| A holder | 2 | 20 | 1.37 | 1.46 |
| A holder and 1% of the nodes | 2 | 20 | 1.72 | 1.80 |
| An OSD | 2 | 10 | 1.68 | **2.18, and once 27.1** for a cause that has been mended since ([G532](bug-G532-an-osd-that-fails-just-after-its-start-costs-27-s.md)) |
| A rack, with those nodes | 5 | 10 | 3.18 | 4.88 |

[Journal 265](265-a-rack-with-one-of-cephs-monitors.md) has every run, and [scale.md](../docs/scale.md) the figures on separate machines. The other kinds were last measured on a crowded machine, before that work,
with one monitor of Ceph's that never failed and `fast-failover.conf`. The worst of 21 faults was then 1.22 s for 1% of the nodes, 0.59 for a witness and 0.57 for the leading monitor.
Through four mounts, with 100 jobs at 2,100 calls a second, it was 1.88 s for a holder, **2.47** with the nodes, **2.12** for an OSD and 4.32 for a rack.

`rankfs bench deaths --dying …`, with everything on **one machine** of 8 cores: four ranks on the local store, and 600 clients at Kestrel's 21 requests a second each. It has not been run at Kestrel's size, or on separate machines.
The longest wait of any live call, in seconds, for three seeds. No run had a wrong answer, an evicted live client or a deposed healthy server.

| Who dies | Goal | Longest wait | Calls to other ranks |
|---|---|---|---|
| A holder, killed | 1 | 0.20, 0.17, 0.18 | 0.04 at most |
| A holder's machine | 2 | 1.31, 1.19, 1.12 | 0.04 at most; **0.38 to 0.65 with 4,000 clients, and 1.5 for jobs that share a mount with the rank's own,** against a goal of 0.25 |
| 1% of the nodes, silently | 2 | 1.07, 1.06, 1.06 | |
| One OSD of eight, under 300 clients: reads that need no store | 1 | 0.04, 0.03, 0.04. **With only three OSDs, 3.1** | Other calls wait about 6 |
| A holder's machine, behind a full link | 3 | **11 to 12** | |

[Journal 125](125-who-waits-when-a-machine-dies.md) has the builds, and what is known of the misses.

### Against CephFS

Each seed on an idle virtual machine of 8 cores, with the three systems in turn, at `915ddd4`: `--faults 2` with 128 clients, or
`dead-clients --clients 100`, of which 4 die. The plot is seed 2. The stall, and in brackets the worst time until the rank was active again:

| | rankfs | CephFS, tuned | CephFS, default |
|---|---|---|---|
| `failover` | **0.17, 0.17, 0.16** (0.13) | never, 5.9, 8.9\* (3.8) | 16.7, 18.5, 15.6 (15.8) |
| `silent` | **1.31, 1.40, 1.39** (1.36) | 6.0, 6.6, 6.8 (3.7) | 16.0, 17.9, 17.2 (15.1) |
| `dead-clients` | **0.63, 0.62, 0.63** (0.62) | 52.6, 53.3, never (50.9) | 62.7, 63.7, 62.3 (60.7) |
| Other ranks, at worst | 0.08 | 51.9 | 61.2 |
| Operations a second before the fault | 39,000 to 52,000 | 3,500 to 5,300 | 3,200 to 5,200 |

"Never" is a call that was still unanswered after 420 s; we did not find out why. \* also deposed a healthy server. CephFS keeps some calls
waiting for 2 to 3 s under this load with no fault, so the time until it is active is the kinder figure for it. Inside the dead clients'
grants, which had 1.3% of the operations, rankfs waited 44.6 s.

Both in one run, `failover --faults 2 --store rados --against cephfs` on the 32 cores at `bcabeaf` gave 0.18, 0.15 and 0.16 s against
17.5, 19.4 and 16.8 s with CephFS's default timers: a 97th of the stall at worst. At `3b55c22`, with seeds 411 to 413, it gave 0.15, 0.16 and 0.16 s against
no result, 16.9 and 16.4 s. The first run's CephFS half had not ended after about three and a half minutes, and was stopped; we did not find out why.

### Other checks

**The journal stays short.** In `slow-store`, 256 clients write as fast as they can, a dead peer leaves renames in doubt, and the OSDs
run for 10 ms in every 450. Then the holder is killed, and only then is its successor started, with the OSDs at quarter speed. On three 8-core machines, at `bcabeaf`:

| Changes throttled in 30 s | Longest journal | Cold replay | From the kill until active | Stall |
|---|---|---|---|---|
| 1,051, 268, 1,477 | 36, 36, 41 MiB | 0.63, 0.80, 0.62 s | 1.08, 1.24, 1.14 s | 1.7, 1.9, 1.6 s |

Writers are held back long before the journal's own limit of 128 MiB, which only the database's tests reach.

**Overload costs only time.** `taskset -c 0-3 rankfs bench kestrel --seconds 20` gives 12,000 clients and 35 daemons four cores, on the
local store, and offers them over five times what they can do. In three runs before `531dc52`, nobody was evicted or deposed, and the kill cost 13 to 18 s.
On two cores the clients had not all started after 5 minutes, but none had been evicted. [Journal 50](50-overload-must-not-feed-itself.md) has the collapse that came before.

**No false alarms.** `rankfs bench saturation --store rados --seconds 5 --overload 1800 --seed 101`, at `bcabeaf`, put the whole cluster,
2,000 closed-loop writers and 8 busy threads on a machine of 8 cores for 30 minutes. One OSD's file was in memory, for want of disk.
The rank made 17,372 changes a second safe, with a p99 of 223 ms. Nobody was deposed or evicted.

## Witnesses
With `--witnesses 0` and `1` in turn, on RADOS and virtual machines of 8 cores. Medians of three runs; [journal 127](127-what-a-witness-costs.md) has them all.

| | No witness | One, the default |
|---|---|---|
| `dead-clients`: the longest wait in the dead clients' own directories | 45.1 s | **0.38 s** |
| One program's `fchmod` through a mount | 174 µs | 369 µs |
| The same, with servers 2 ms apart | 2.7 ms | 5.3 ms |
| `tar -x`, `cp -al` and `rm -r` of 1,452 entries | 2.4, 0.9 and 1.1 s | 3.3, 1.2 and 1.4 s |
| One rank's safe changes a second, from 256 clients | 19,200 | 18,300 |
| Its early changes a second, from 256 clients that wait for each | 30,000 | 21,000 |
| `mdtest`'s creates a second, through the library | 29,000 | 16,000 |

## Through the libraries

On 32 cores with nothing else running, and RADOS with three copies. [`baseline`](41-baseline.md), `e3b1163` and CephFS ran in turn, for seeds 101 to 103, all with
`--workers 16`: `mdtest --seconds 2`, the same with `--only shared --clients 256`, `pipeline --seconds 5` and `saturation --clients 1000 --seconds 3`.
No run had a wrong answer. Thousands a second:

| | `baseline` | `e3b1163` | CephFS | Ratio of medians | Goal |
|---|---|---|---|---|---|
| Private, create | 21, 22, 23 | 72, 65, 79 | 3.7, 3.6, 4.0 | **19** | 30 |
| Private, stat | 58, 58, 58 | 82, 114, 89 | 3.9, 4.0, 3.7 | **23** | 30 |
| Private, unlink | 11, 13, 15 | 65, 70, 65 | 1.8, 1.4, 1.7 | 38 | 30 |
| Shared, create | 2.3, 2.5, 2.6 | 60, 64, 78 | 2.3, 2.3, 2.3 | 28 | |
| Shared, stat | 39, 43, 46 | 96, 90, 99 | 3.7, 3.5, 4.1 | 26 | |
| Shared, unlink | 2.0, 2.3, 2.9 | 48, 64, 49 | 1.4, 2.3, 2.6 | 21 | |
| Shared by 256, create | 26, 24, 28 | 79, 66, 89 | 3.2, 2.7, 3.1 | 25 | 10 |
| Shared by 256, stat | 57, 51, 61 | 162, 138, 136 | 3.9, 4.0, 3.5 | 35 | 10 |
| Shared by 256, unlink | 13, 11, 11 | 72, 74, 74 | 1.2, 1.0, 2.4 | 60 | 10 |
| Cross-rank link | 1.3, 1.7, 1.7 | **1.2, 1.1, 1.1** | 0.70, 0.63, 0.70 | 1.6 | |
| Cross-rank unlink | 1.4, 1.8, 1.8 | **1.0, 1.1, 1.1** | 0.70, 0.65, 0.67 | 1.6 | |
| Cross-rank rename | 1.2, 1.4, 1.5 | 1.5, 1.5, 1.4 | 0.51, 0.47, 0.50 | 2.9 | |
| `pipeline`, operations | 60, 64, 66 | **57, 56, 64** | 6.5, 6.1, 5.9 | 9.3 | |
| `pipeline`, requests per holder core-second | 7.8, 8.2, 8.3 | 13.2, 12.6, 14.1 | 1.7, 1.7, 1.5 | 8.0 | |
| One rank's safe changes | 23, 24, 24 | **56, 56, 58** | not run | | 100 thousand |
| One rank's served reads | 66, 67, 76 | **207, 190, 209** | not run | | 400 thousand |

**Three rows are slower than at `baseline`.** A cross-rank link or unlink of a popular file now takes a third commit, so that
[no reader sees a count that is then undone](42-counts-across-ranks.md). `pipeline` has such links and waits for commits most of the time, which is
probably why it lost a tenth: its p99 for changes went from 21-24 ms to 35-39. For reads it is 11 to 12 ms in both, and for safe replies it went from 15-19 ms to 13-15.

**Later changes cost nothing that three runs can show.** `d78ad39` and `3b55c22` lie before and after [TCP's new settings](62-a-link-that-drops-packets.md) and
[the names that wait for a link count](64-names-wait-for-the-count.md). They ran in turn on a quiet machine of 32 cores, with the same options and seeds 411 to 413, and no wrong answer.
Every pair of ranges overlaps, but for the renames, which are faster:

| Thousands a second | `d78ad39` | `3b55c22` |
|---|---|---|
| Private, create | 65, 80, 81 | 80, 69, 81 |
| Private, stat | 108, 96, 72 | 125, 81, 102 |
| Private, unlink | 65, 70, 66 | 75, 58, 73 |
| Shared, create | 68, 67, 71 | 79, 69, 66 |
| Shared, stat | 94, 94, 75 | 93, 77, 103 |
| Shared, unlink | 50, 48, 51 | 55, 43, 45 |
| Cross-rank link | 1.16, 1.14, 1.11 | 1.34, 1.05, 1.11 |
| Cross-rank unlink | 0.98, 0.96, 1.07 | 1.15, 1.12, 1.01 |
| Cross-rank rename | 1.34, 1.43, 1.19 | 1.74, 1.48, 1.49 |
| `pipeline`, operations | 56.7, 61.3, 60.3 | 55.9, 58.5, 62.3 |

### Longer and larger runs

At `bcabeaf`, on another machine of 32 cores. Other work used half of them during the first four minutes of the ten.

**Ten minutes of safe changes.** In `saturation --clients 1000`, once, one rank made **52,700** changes a second safe, compaction included, with a p99 of
37 ms, in 2.0 GiB. No five seconds were under 37,000. It then served 115,900 reads a second from the ten million files that this left.

**`imports`,** once each. 3,000 clients started in 5.9 s during the upgrade and in 4.2 s afterwards; at `baseline`, in 16.5 and 10.4 s. The one rank served 254,000 requests a second, where it had served 91,000.

**`kestrel` with everything on the one machine:** 12,000 clients, 32 servers and Ceph, for 15 or 20 s and then a kill. [scale.md](../docs/scale.md) has it on separate machines.

| Offered | Served | Read p50 / p99, ms | Safe p99, ms | Requests per core-second: holders, all daemons | Stall, s | Other ranks, s |
|---|---|---|---|---|---|---|
| 250,000, at `baseline` | 183,779 | fell behind | | 17,500, 11,500 | 4.0 | 3.2 |
| 250,000 | **207,291** | fell behind | | 20,100, 13,300 | 2.5 | 1.6 |
| 250,000 | **236,244** | fell behind | | 22,000, 14,800 | 1.8 | 1.0 |
| 250,000 | **238,533** | fell behind | | 23,200, 15,300 | 2.2 | 1.6 |
| 150,000 | 149,963 | 6.3 / 81 | 105 | 17,000, 9,900 | 1.8 | 1.1 |
| 100,000 | 99,926 | 1.5 / 12 | 18 | 13,200, 6,800 | 1.3 | 0.9 |
| 50,000 | 50,043 | 1.3 / 16 | 32 | 10,100, 4,000 | 1.2 | 0.7 |
| 25,000 | 24,846 | 1.3 / 7.6 | 15 | 7,200, 2,400 | 1.2 | 0.5 |

No rate held a p99 of 5 ms for reads. Up to 2 ms of that is the generator's timer, and a read of a popular file waits for a commit, which takes
about 7 ms when 16 journals share three OSDs. Those use 5 to 7 cores at any rate.

**On separate machines,** 16 ranks reach 96% of linear; [scale.md](../docs/scale.md) has the runs, and 1.1 million requests a second with later code.

**With [readers](260-readers-for-everybody.md),** on RADOS with everything on one machine of 32 cores, three times in turn. The older `saturation` reads each client's own files, and the newer one shared shelves, so the last row does not compare like with like.

| Thousands of requests a second | `44879182` | `95cf7fbc` |
|---|---|---|
| `kestrel`, offered 250 | 134, 121, 117 | **103, 117, 113** |
| `saturation`: safe changes | 40, 42, 39 | 51, 51, 47 |
| Reads that reach the rank | 115, 85, 113 | 563, 345, 469 |

In `kestrel` a request cost the holders 83 to 87 µs before, and 85 to 88 after.

**The bottleneck** of one rank is its engine thread, which mostly waits for memory: about 6 µs a read and 18 µs a safe change. Popular look-ups go round it, by [readers](226-readers.md).
[Journal 58](58-packing-connections-by-load.md) has the profile, and [journal 38](38-an-engine-for-a-busy-rank.md#shards) why shards were not the answer.

## Through mounts

On virtual machines of 8 cores that ran nothing else, each holding Ceph (three copies), the servers, the mounts and the load. `915ddd4` ("before"),
`c7ea18a` ("after") and ceph-fuse 16.2 ran in turn, three times. The machines' speed drifted by up to a third between runs. The two commits also differ in the servers and
in the load generator. [Journal 47](47-a-wake-up-costs-more-than-a-request.md) has what changed in the mount.

`rankfs bench mdtest --seconds 2` (16 clients) and `rankfs bench pipeline --seconds 5` (128), with `--target rankfs-mount --store rados` or
`--target ceph-fuse`, on the usual four mounts. Thousands of operations a second:

| | Before | After | ceph-fuse | Ratio of medians | Goal |
|---|---|---|---|---|---|
| Private, create | 16.4, 15.4, 14.1 | 20.7, 26.6, 21.9 | 6.8, 8.7, 7.2 | **3.1** | 5 |
| Private, stat | 24.1, 20.0, 20.6 | 32.6, 39.2, 29.2 | 2.4, 3.0, 2.6 | 12 | 5 |
| Private, unlink | 16.9, 16.5, 15.9 | 26.1, 28.9, 22.8 | 1.4, 1.6, 1.3 | 19 | 5 |
| `pipeline` | 18.5, 18.2 | 18.6, 19.7, 17.5 | 3.8, 3.7, 4.8 | **4.8** | 5 |
| Shared, create | 9.5, 9.6, 7.7 | 13.6, 14.3, 11.7 | 0.91, 0.78, 0.80 | 17 | 1 |
| Shared, stat | 23.8, 23.8, 22.1 | 35.0, 39.3, 35.5 | 1.9, 2.0, 1.9 | 18 | 1 |
| Shared, unlink | 8.9, 10.6, 8.6 | 12.8, 14.9, 13.3 | 0.84, 1.1, 1.0 | 13 | 1 |
| Cross-rank link | 2.2, 2.1, 1.8 | 1.3, 1.4, 1.4 | 0.66, 0.76, 0.75 | 1.9 | 1 |
| Cross-rank unlink | 2.2, 2.1, 2.1 | 1.3, 1.4, 1.5 | 0.78, 0.81, 0.89 | 1.8 | 1 |
| Cross-rank rename | 0.57, 0.49, 0.51 | 0.48, 0.52, 0.46 | 0.31, 0.35, 0.37 | 1.4 | 1 |

**On these 8 cores, private creates and `pipeline` miss the goal,** and `pipeline` did not improve. It keeps the cores over 80% busy, mostly in the kernel, switching and waking
threads. (One of its old runs did not start: a port was taken.) Cross-rank links got slower in the same period in which
[their counts became exact](42-counts-across-ranks.md).

With 32 cores both reach it, narrowly. At `bcabeaf`, in turn; other work used half of the cores for part of the last two rounds:

| | rankfs | ceph-fuse | Ratio of medians |
|---|---|---|---|
| Private, create | 30.6, 27.8, 29.4 | 5.7, 5.7, 4.9 | 5.2 |
| Private, stat | 44.8, 42.6, 40.9 | 2.3, 2.2, 2.0 | 19 |
| Private, unlink | 34.5, 35.0, 33.0 | 1.3, 1.2, 1.2 | 29 |
| `pipeline` | 39.5, 35.7, 30.9 | 6.0, 5.7, 6.6 | 6.0 |

**The limit** is `crates/mount/examples/nothing.rs`, which keeps names and sizes in memory and so can be only one mount. With `--only private --mounts 1`, where
every `stat` is a cache hit:

| | Before | After | ceph-fuse | Does nothing | Times ceph-fuse | Share of the limit |
|---|---|---|---|---|---|---|
| Create | 16.3, 14.6, 15.7 | 18.7, 21.9, 20.0 | 3.5, 3.4, 3.5 | 53.6, 59.3, 56.9 | 5.8 | 35% |
| Stat | 52.2, 50.6, 55.9 | 52.2, 60.2, 54.4 | 7.6, 7.7, 9.2 | 65.0, 65.5, 62.4 | 7.1 | 84% |
| Unlink | 16.0, 18.6, 16.6 | 24.8, 26.3, 22.1 | 2.6, 2.9, 2.9 | 62.1, 57.9, 55.0 | 8.5 | 43% |

**Ordinary programs,** one at a time, with "after" at `2eca084`. The tree is Python's library and Linux's headers, 2,291 entries and 60 MB. One mount
writes and another reads. Seconds:

| | Before | After | ceph-fuse |
|---|---|---|---|
| `tar -x` | 11.5, 10.8, 12.0 | 10.2, 8.8, 8.1 | 9.7, 9.5, 11.7 |
| `find` | 0.32, 0.33, 0.36 | 0.37, 0.26, 0.25 | 0.56, 0.58, 0.90 |
| `ls -lR` | 2.2, 2.4, 2.1 | 0.97, 0.85, 0.85 | 8.1, 7.8, 9.2 |
| `diff -r` against a local copy | 6.5, 6.0, 5.1 | 3.5, 3.2, 2.8 | 8.4, 7.6, 8.8 |
| `git clone` of the headers | 3.4, 2.6, 3.1 | 2.3, 2.4, 2.0 | 2.5, 2.9, 3.9 |
| `git status` | 0.63, 0.57, 0.67 | 0.52, 0.54, 0.37 | 8.4, 9.7, 6.2 |
| Python imports 7 packages, 5 times | 7.0, 5.9, 6.9 | 5.8, 5.1, 4.6 | 9.3, 8.1, 8.7 |
| `cc`, 25 times | 1.2, 1.0, 0.98 | 0.91, 0.91, 0.90 | 1.6, 1.6, 1.6 |
| `echo` into 2,000 new files | 2.5, 2.2, 2.9 | 1.7, 1.5, 1.3 | 5.2, 4.6, 5.5 |
| `rm -r` of those and the tree | 4.0, 2.7, 3.4 | 3.1, 2.3, 2.4 | 9.1, 7.8, 8.4 |
| 1,000 `stat`s, ten levels down | 0.72, 0.65, 0.59 | 0.36, 0.29, 0.29 | 1.2, 1.1, 1.5 |

Closing a file of over 4 KiB then waited for the store. [Small files](#small-files-through-mounts) has later figures for `tar`.

**The C interface,** at `fe2e292`, with a client for each thread. Each creates files, stats another's, and unlinks its own. Thousands a second:

| Threads | Create, before | After | Stat, before | After | Unlink, before | After |
|---|---|---|---|---|---|---|
| 1 | 5.9, 6.2, 6.3 | 23, 28, 27 | 12, 11, 11 | 37, 36, 40 | 5.2, 5.5, 5.1 | 33, 33, 31 |
| 16 | 40, 48, 50 | 63, 58, 40 | 81, 97, 88 | 103, 108, 106 | 26, 32, 33 | 71, 72, 64 |

## How it is measured

`rankfs bench` starts a cluster, runs real clients against it, checks every answer, and cleans up. All figures come from it,
except those of ordinary programs and the C interface. `rankfs bench --help` lists the scenarios and options.

```sh
rankfs bench failover --store rados             # rankfs, through its library
rankfs bench failover --target cephfs           # the same work and the same kills on CephFS
rankfs bench failover --against cephfs --brief  # both in one run: a line each, and the ratios
rankfs bench pipeline --target rankfs-mount     # or ceph-fuse, or posix:/any/mount
rankfs bench storm --scale 0.1                  # a tenth of the size, for a small machine
rankfs bench failover --json > a.json && rankfs bench plot a.json b.json > takeover.svg
```

### What the figures mean

| Figure | Meaning |
|---|---|
| `operations_per_s` | Calls that jobs completed, cache hits included. An fsync is part of its change. Compare file systems by this |
| `requests_per_s` | Requests that reached a server: by the library's own count, and by the servers' for other clients |
| `cache_hits_per_s` | Calls that the library answered without a request. For other clients, operations less requests |
| `read_p99_ms` | Of reads that reached a server. Other clients cannot tell hits apart, so theirs are included |
| `safe_p99_ms` | From the start of a change to the end of the fsync that follows it |
| `stall_s` | The longest wait of any call by any live client outside a dead client's grants, or the time from the fault until the failed rank has made a new change safe, whichever is longer |
| `other_ranks_stall_s` | The longest wait of a call whose directories and inodes are all on other ranks. Its path still starts at the root |
| `inside_dead_grants_s` | The longest wait in a directory where a dead client had published, or that it had been watching |
| `phases_s` | The phases of the takeover with the longest stall. The time to notice the failure comes before them |

The top-level figures cover all that was measured except takeovers; `stages` has each stage, and `timeline`
the operations in every 100 ms. A run with a wrong answer, an evicted live client or a deposed healthy server
exits with a failure. With `--rate`, arrivals are a Poisson process and latency counts from the intended
start, so it includes up to 2 ms of the generator's own timer.

### The workloads

**locks.** An ordinary user's jobs, five levels down, on the local disk and then through the mounts, at two sizes. `--stages` picks among `sqlite` (queries of an unchanging database),
`turns` (2 and 32 jobs at one lock), `arrays` (updates under locks, as Zarr makes them) and `log` (a job array that appends to one file). Each checks its results.

**pipeline.** Each client is a job. A step is 20 reads and 5 changes: it links a reference file, reads
Zipf-chosen inputs and absent names, polls for another job's output, publishes its own by rename and fsync,
and sweeps. Jobs are spread over the ranks by Zipf's law. One in four links references from every rank and
watches a job far away. The other three need only their own rank, so they keep measuring while another is down.

**deaths** is `kestrel` with a tenth of the clients in shared directories, ten to each. Nine look at a flag and into a task directory of each neighbour,
change their own flag, and rename, empty, remove and remake their own directory. The tenth reads only what never changes, and so needs no store.
`--dying` names what dies, in any combination: one client in each directory, a holder, an OSD, or rank 0 for a minute. Every wait of a live client counts.

**machines** runs that load while it stops each kind of machine in turn, and then each rack. `--silence` chooses among them. The silent nodes come back, and are audited too.

**mdtest.** Clients create files for a fixed time, stat a partner's files so that no cache helps, and unlink
their own. Each stage ends with an fsync. A faster file system therefore handles more files. The cross-rank
stages link to a file on another rank, and rename a file between two ranks.

**overload** adds greedy clients, with many requests open, to modest ones with one each. In **hot-file**, clients on every rank link and unlink one file. [Journal 134](134-rates-overload-and-a-hot-file.md) has their figures.

**How answers are checked.** A file's mode is a hash of the seed and its first path, so any client can check any
file. A job notes each change before sending it and after its answer, in memory that it shares with the job
that polls it, so that job knows exactly which answers are possible and a stale read cannot pass. At the end a
new session lists every job's directories and reads the references' link counts, where a lost or repeated
change would show. A client stops at its first wrong answer or unexpected error.

**Faults** are signals to real processes. `silent` and the lingering server of `double-failure` use SIGSTOP and
SIGCONT, not a firewall.

**CephFS** is 16.2 on the same kind of local Ceph cluster as rankfs: three OSDs, three copies, and a monitor that
acts faster than by default. Its subtrees are pinned like rankfs's, and it has as many standbys. `--tuned` gives it a
3 s beacon grace and standby-replay. Its connections are authenticated but not encrypted; rankfs's are TLS.

### On several machines

Give every machine a copy of the cluster's folder, and run the same command on each with its own `--part`. The
parts wait for each other before each stage, through the file system under test.

```sh
rankfs bench kestrel --cluster DIR --seed 1 --faults 0 --part 0/4 --json > part0.json    # and 1/4, 2/4, 3/4
rankfs bench merge part*.json
```

A run in parts injects no faults. To time one that you cause yourself, fix the start of the measurement with
`--start-at`, and read `longest_wait_s_by_rank`. To tell several apart, each window's tally in `record` has `longest_by_second`:
for the calls that began in each second since 1970, the longest wait in microseconds, and a bit for each rank that it needed.

## Takeover at `baseline`

The tag [`baseline`](41-baseline.md) marks `a428e2f`, before any work on speed. [The same scenarios](#each-scenario) ran there with nothing else running, and seeds 1 to 3 (101 to 103 for `storm` on 32 cores and `worst-day`).
No run had a wrong answer, an eviction or a false alarm.

| Scenario | Cores | Stall | Other ranks, at worst | Replay, resolve, reconnect, rejoin, clientreplay | Notes |
|---|---|---|---|---|---|
| `failover` | 32 | 0.18, 0.16, 0.16 | 0.06 | 0.04, 0.01, 0.02, 0, 0 | 8 kills a run |
| `silent` | 32 | 1.23, 1.19, 1.20 | 0.06 | 0.04, 0, 0.01, 0, 0 | |
| `handover` | 32 | 0.14, 0.13, 0.11 | 0.05 | 0.06, 0.02, 0, 0, 0 | |
| `double-failure` | 32 | 1.73, 1.51, 1.42 | 0.03 | 0.05, 0.08, 0.33, 0, 0.01 | 541 to 589 transactions prepared |
| `dead-clients` | 32 | 0.74, 0.73, 0.74 | 0.08 | 0.05, 0.05, 0.47, 0, 0 | 45.1 s inside the dead clients' grants |
| `storm` | 32 | **6.57, 6.48, 6.10** | 0.60 | 0.01, 0.01, 0.52, 0, 0 | Back in 5.7 s, in 461 MiB more. In turn with it, `2d94e1a`: 1.66, 2.15, 1.60 |
| `storm --rate 20000` | 8 | 3.55, **8.60**, **5.26** | 3.32 | 0.02, 0.01, 0.51, 0, 0 | |
| `long-journal` | 8 | 8.9, 14.6, 8.8 | 0.24 | 12.7, 0.04, 0.02, 0, 0 | 5,179 MiB more |
| `worst-day --rate 20000` | 8 | 22.1, 14.5, 14.7 | 1.86 | 13.82, 0.05, 0.34, 0.03, 0.02 | 5,754 MiB more. Only 64, 537 and 175 transactions were prepared |

On a quiet machine the baseline already met every goal but `storm`'s. Of the rows
on 8 cores, only `worst-day --rate 20000` ran on the same machines in both tables.
