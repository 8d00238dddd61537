# 626. Benchmark runs up to `968c2e3c`

**The problem.** [The page of benchmarks](../docs/benchmarks.md) had 4,400 words, and figures from 20 commits, some of them older than the first release.

**The choice.** It now has only figures of today's code. Some things were not timed again: the comparisons with libcephfs, `saturation`, witnesses, and the hardest takeovers. So here are the page's figures as they stood, with their commits.

This page has the latest measurement of each thing, and the commit at which it was made. **A figure in bold misses its goal.**
Every run had Ceph 16.2, the servers and the clients on one virtual machine, and kept three copies in RADOS, unless it says otherwise. Lists such as "189, 208, 187" are separate runs.

[Scale](../docs/scale.md) has the runs on separate machines. [Usage](../docs/usage.md), [quotas](../docs/quotas.md) and [importing](../docs/importing.md#speed) have their own figures, and [journal 330](330-benchmark-runs-up-to-5a48fb40.md) has earlier runs.
`44879182` is the first release. A commit with † is older than that, so its figure says little about today's code.

## When a machine dies

### Whichever machine dies
```sh
rankfs bench machines --store rados --scratch /dev/shm --seconds 3 --calm 1 --faults N
```
The longest wait of any live call, in seconds. There are four ranks in three racks, and each rack has an OSD and one of Ceph's monitors. Ceph has the timers that `rankfs init` gives it.
The load is 600 clients of the library, at 12,500 requests a second. Through mounts it is `--target rankfs-mount --clients 100 --rate 2100`. Each figure is from one run, and no call had a wrong answer.

| What falls silent | Goal | Median of 20 faults | Worst of 20 | Through mounts, worst of 3 |
|---|---|---|---|---|
| A holder | 2 | 1.37 | 1.46 | |
| A holder and 1% of the nodes | 2 | 1.72 | 1.80 | 1.61 |
| An OSD | 2 | 1.48 | 1.90 | 1.78 |
| A rack, with those nodes | 5 | 2.94 | 4.79 | 3.21 |

The first two rows are at `f30aa3a9`, on 8 cores, without link-time optimisation. The rest is at `ef523ab5`, on 12 cores, or 32 for the mounts.
With `--seconds 2 --faults 3 --silence holder,osd`, at `f2c5ea3f` on 32 cores, the worst waits of three runs were 1.17, 1.17 and 1.18 s for a holder, and 1.54, 1.20 and 1.44 s for an OSD.
That load is light. **Under `kestrel`, which fills 32 cores, a killed holder costs 3.2 to 3.9 s.** [Journal 311](311-how-the-goals-for-deaths-stand.md) has the causes of the misses.

### Hard takeovers
```sh
rankfs bench SCENARIO --store rados
```
The [stall](../docs/benchmarks.md#what-the-figures-mean) in seconds, on 32 cores. Those at `5711b2c` shared the machine with other work. Those at `ca58ef0c` are one run each, with `--scratch /dev/shm` and no link-time optimisation, and the two at a quarter of the size ran side by side.

| Scenario | What happens | Goal | Stall | Commit |
|---|---|---|---|---|
| `failover` | A holder is killed, 20 times | 1 | 0.12 | `84ce405`† |
| `handover` | A rank is moved on purpose | 0.25 | 0.12 | `84ce405`† |
| `double-failure` | Two ranks fail amid hundreds of renames between them | 5 | 1.50 | `ca58ef0c` |
| `storm` | 6,000 clients reconnect to one rank, with 12 million capabilities | 1.5 | **2.84** | `ca58ef0c` |
| `long-journal` | A cold standby replays 4 GiB | 5 | **12.1** | `5711b2c`† |
| `long-journal --scale 0.25` | It replays 1 GiB | | 3.67 | `ca58ef0c` |
| `worst-day` | `double-failure`, `storm` and `long-journal` at once, and some clients die | 8 | **13.0, and [84.5](bug-G45-worst-day-took-85-s.md)** at a load of 140 | `5711b2c`† |
| `worst-day --scale 0.25` | The same, at a quarter of the size | | 5.26 | `ca58ef0c` |

At full size, `long-journal` and `worst-day` can need over a quarter of an hour to fill the journal, and have no newer figure.

On the local store, with each write slowed to 40 ms, `silent --ranks 2 --clients 200 --rate 4000` stalls for 1.31 to 1.48 s in nine faults. With writes of 20 ms, a step of `kestrel --ranks 8 --spread 8 --clients 64 --rate 0` takes 195 to 198 ms in three runs, which is ten writes in a row. That build's readers did not [wait for other ranks' links](bug-G2682-a-count-lags-after-its-commit.md), so a step may now take longer.
Those ran on 4 and 8 cores, without link-time optimisation. Journals [525](525-nobody-waits-for-anothers-link.md) and [526](526-the-writes-of-a-takeover.md) say what the writes are.

### Against CephFS
```sh
rankfs bench failover --store rados --faults 2 --against cephfs    # --tuned shortens CephFS's timers
```
The stall in seconds, with 128 clients, or 100 of which 4 die. At `915ddd4`†, on 8 cores, with the three systems in turn.

| Scenario | rankfs | CephFS, tuned | CephFS, default |
|---|---|---|---|
| `failover` | 0.17, 0.17, 0.16 | never, 5.9, 8.9 | 16.7, 18.5, 15.6 |
| `silent` | 1.31, 1.40, 1.39 | 6.0, 6.6, 6.8 | 16.0, 17.9, 17.2 |
| `dead-clients` | 0.63, 0.62, 0.63 | 52.6, 53.3, never | 62.7, 63.7, 62.3 |

"Never" is a call that was still unanswered after 420 s, for a reason that we did not find. Under this load CephFS keeps some calls waiting for 2 to 3 s even with no fault.

## Real programs
These run through four mounts, as an ordinary user, five directories down, and check their results. [The peers](../docs/benchmarks.md#the-peers) promise less than rankfs does.

### A pipeline
```sh
examples/variant-calling/measure --work pipeline --work starts --work walks disk target/release/rankfs target/release/rankfs,noacl
```
[Snakemake calls variants](../examples/variant-calling/README.md) in 130 jobs, with all their software on the file system. The goal is 1.5 times a local disk's time, and 1.8 for eight warm starts of Snakemake at once. **Both are missed.**
Each run had 16 cores of a quiet AMD EPYC of 32, on which two ran at once. The mounts were in the root cgroup, as [`-o root_cgroup`](../docs/settings.md) puts them.

| | Pipeline, seconds | Times the disk's | Starts, seconds | Times the disk's |
|---|---|---|---|---|
| Local disk | 45, 45, 54 | | 1.3, 1.1, 1.3 | |
| **rankfs** | **90, 100, 98** | **2.0, 2.2, 1.8** | **2.7, 3.0, 2.7** | **2.1, 2.7, 2.1** |
| With no cgroup for its pollers, once | 121 | 2.7 | 2.7 | 2.4 |
| `bec01b4e`, once | 151 | 3.3 | 7.3 | 5.8 |

MooseFS took 1.8 to 1.9 times the disk's time in [an earlier run](459-where-the-pipelines-time-goes.md). The time goes to 9.6 million trips from the kernel to the mounts, of which 23,000 become requests to a server.
With `--work loops`, jobs that only compute kept all of their cores beside those starts, and on a node with no core to spare they lost 0.4% more than beside a disk ([journal 501](501-where-the-pipelines-time-goes-now.md)).
At `44b66dd4` with `-o noacl`, `ls -lR` of 5,769 hard-linked names took 5.6 to 6.4 s from another node, and `du` 2.4 to 2.8. On the disk both take under 0.1.

The goal with the software [sealed](../docs/environments.md) is 1.2 times. It was last timed at `976ac3fd`, and took **4.1** times, where the plain pipeline took 4.4.

### Trees of small files
```sh
examples/small-changes/measure target/release/rankfs --work tree,1,1 --work tree,1,10    # and with --round-trip 0.2
examples/small-changes/measure disk target/release/rankfs --work conda --packages DIR
```
Seconds, from [a script](../examples/small-changes/README.md) that ran `751a547e` and `bec01b4e` in turn, without link-time optimisation and with all stores in memory. Each run had 7 cores of a virtual machine of 32 (AMD EPYC), on which five ran at once.
The tree is Python's library, of about 1,400 files. micromamba makes an environment of about 15,000 names from local packages. **Only reading meets its goal.**

| | rankfs | `bec01b4e` | MooseFS, or the disk | Ratio of medians | Goal |
|---|---|---|---|---|---|
| `tar -x` | **2.8, 2.5, 3.0** | 4.5, 4.5, 4.2 | 3.5, 3.6, 3.5 | **0.80** of MooseFS's | 0.7 |
| Read it on another mount | 1.12, 0.94, 1.01 | 2.4, 2.0, 1.8 | 1.03, 1.01, 1.03 | 0.99 of MooseFS's | 1.0 |
| `cp -al` | **2.7, 2.4, 2.7** | 4.0, 4.1, 4.0 | 1.2, 1.2, 1.1 | **0.66** of `bec01b4e`'s | 0.33 |
| `rm -r` of both | **2.2, 2.2, 2.2** | 3.7, 3.7, 3.5 | 0.8, 0.9, 0.8 | **0.59** of `bec01b4e`'s | 0.33 |
| `micromamba create` | **58, 58, 60** | 104, 107, 99 | The disk: 3.8, 3.8, 3.8 | **15** times the disk's | 5 |

That build had [a patch](bug-C2542-an-open-directory-slows-each-request.md) that speeds `tar -C` up, and that this one lacks.

| rankfs; `bec01b4e` | Ten copies | One copy, at a round trip of 0.2 ms |
|---|---|---|
| `tar -x` | 26, 24, 27; 42, 41, 39 | 4.6, 4.7, 5.1; 6.3, 5.9, 5.4 |
| Read | 9.9, 10.7, 10.4; 18.5, 18.0, 18.6 | 1.0, 1.0, 1.1; 2.2, 2.4, 2.4 |
| `cp -al` | 22, 21, 23; 37, 37, 37 | 3.3, 3.4, 3.6; 5.1, 5.0, 5.1 |
| `rm -r` | 20, 20, 19; 34, 31, 32 | 3.6, 3.6, 3.8; 5.8, 5.8, 5.5 |

Each change crosses the network four times, since it waits for [a witness](#witnesses), and each step of a path is a trip to the mount. micromamba makes over two million of those ([journal 509](509-what-polling-gains-and-costs.md)).
`rankfs bench trees` also scans and removes task directories. [Journal 255](255-where-a-trees-time-goes.md#against-the-peers) has older figures for those, and for JuiceFS and ceph-fuse.

### Single calls
```sh
examples/small-changes/measure target/release/rankfs --work calls,1,5000 --work library,1,5000    # JOBS,CALLS_EACH
```
Mean microseconds a call, in the same runs as the trees. To make a file is to create it, write 100 bytes and close it. The goal through a mount is a quarter of `bec01b4e`'s time, and **each call misses it:** in the first row they take 0.56, 0.38, 0.36 and 0.49 of that.

| | Build | Make | `chmod` | Rename | Unlink |
|---|---|---|---|---|---|
| **A mount,** 5,000 calls | rankfs | **859, 874, 882** | **349, 342, 413** | **655, 658, 680** | **455, 482, 472** |
| | `bec01b4e` | 1,558, 1,582, 1,549 | 922, 919, 895 | 1,777, 1,880, 1,826 | 972, 957, 962 |
| The first 500 of a new mount | rankfs | 1,272, 1,096, 1,299 | 425, 367, 474 | 710, 692, 1,514 | 586, 574, 831 |
| | `bec01b4e` | 1,756, 1,583, 1,502 | 963, 990, 918 | 1,928, 1,803, 1,766 | 1,025, 970, 946 |
| 500 at a round trip of 0.2 ms | rankfs | 2,337, 2,344, 2,764 | 1,109, 950, 1,916 | 1,378, 1,196, 1,426 | 1,194, 954, 1,110 |
| | `bec01b4e` | 2,570, 2,526, 2,416 | 1,589, 1,652, 1,582 | 2,536, 2,465, 2,498 | 1,655, 1,698, 1,648 |
| 64 jobs on three cores, 50 each | rankfs | 19,143, 20,234, 19,733 | 5,319, 6,045, 5,944 | 14,970, 19,482, 19,462 | 9,771, 9,207, 10,294 |
| | `bec01b4e` | 18,843, 18,282, 17,957 | 7,021, 6,393, 7,343 | 30,447, 29,355, 26,817 | 9,475, 9,451, 8,244 |
| **The C library,** 5,000 calls | rankfs | 557, 545, 584 | 236, 200, 238 | 290, 324, 330 | 200, 198, 213 |
| | `bec01b4e` | 1,145, 1,136, 1,104 | 686, 693, 688 | 938, 900, 1,008 | 697, 640, 645 |
| 500 calls | rankfs | 761, 713, 768 | 342, 246, 311 | 383, 378, 410 | 287, 290, 320 |
| | `bec01b4e` | 1,170, 1,249, 1,152 | 795, 745, 734 | 1,078, 1,089, 954 | 735, 761, 675 |
| 500 at a round trip of 0.2 ms | rankfs | 1,786, 1,598, 1,794 | 823, 774, 810 | 1,406, 1,342, 1,324 | 792, 790, 747 |
| | `bec01b4e` | 2,043, 2,089, 1,965 | 1,451, 1,472, 1,344 | 1,986, 2,041, 1,910 | 1,487, 1,474, 1,443 |
| 64 jobs on three cores, 50 each | rankfs | 9,697, 9,002, 9,752 | 4,081, 3,913, 3,499 | 5,825, 6,256, 6,077 | 4,064, 3,830, 4,436 |
| | `bec01b4e` | 8,863, 10,229, 8,020 | 5,169, 5,665, 4,461 | 6,956, 6,729, 9,081 | 4,516, 4,442, 5,040 |

With 64 jobs, making a file is about 8% slower than it was.

### Large files and locks
```sh
rankfs bench streams --target rankfs-mount --store rados    # and likewise locks, and random-io
```
| What | Goal | rankfs | ceph-fuse | Measured |
|---|---|---|---|---|
| Write 2 GiB with `dd`, seconds | | 3.8, 3.4, 3.4 | 6.6, 5.6, 13.7 | `65a4c5f`†, 8 cores |
| Read it on another mount | | 2.9, 3.3, 3.2 | 6.6, 4.0, 3.8 | The same |
| SQLite's queries a second | 5,000 | **930 to 1,410** | | [Journal 206](206-keeping-a-lock.md): the local store, 4 cores of a busy machine |
| From an unlock to the next of 32 waiters, ms | 10 | **19, 24** | | [Journal 205](205-a-queue-for-locks.md): 4 cores of a busy machine |

### Logs, streams and locked pieces
```sh
scripts/time-contents target/release/rankfs log logs stream streams locks library    # or `tmpfs`; --scale 10
```
The local store in memory, with everything on three cores of a very busy machine. The builds ran in turn. "Now" is a development build from just before `eb07fa60`, with its assertions, and `bec01b4e` a release build. So these show only large differences, and need a quiet machine.

| What | Goal | `bec01b4e` | Now | tmpfs |
|---|---|---|---|---|
| 20,000 lines through `>`, seconds | | 0.35, 0.36, 0.38 | 0.40, 0.44, 0.62 | 0.01, 0.01, 0.02 |
| Through `>>` | 1.5 times `>` | **13.6, 13.5, 12.0** | 0.37, 0.41, 0.54 | 0.02, 0.02, 0.02 |
| The library: `>` | | 0.16, 0.12, 0.20 | 0.18, 0.22, 0.33 | |
| The library: `>>` | The same | **12.9, 14.8, 28.2** | 0.20, 0.31, 0.27 | |
| 64 jobs of 1,000 lines: `>` | | 1.2, 2.6, 1.0 | 1.8, 1.7, 1.9 | 0.06, 0.08, 0.09 |
| The same: `>>` | The same | **8.5, 17.6, 8.7** | 1.2, 1.7, 1.8 | 0.07, 0.09, 0.09 |
| Write 1 GiB, GB/s | 0.6 of tmpfs | **1.17, 0.61**, 1.18 | **0.99, 0.80, 0.60** | 2.0, 2.2, 1.5 |
| With `O_RDWR` | The same | **0.49, 0.47, 0.46** | **0.57, 0.56, 0.41** | 2.2, 1.9, 1.5 |
| Read it on another mount | The same | **0.92, 0.76, 0.95** | **1.20, 1.18, 0.95** | 3.6, 3.2, 2.5 |
| With `O_RDWR` | The same | **0.57, 0.56, 0.61** | **0.98, 0.85, 0.73** | 3.6, 3.3, 2.6 |
| The library: write | | 1.5, 1.2, 1.0 | 0.9, 1.3, 1.0 | |
| The library: read | | 2.0, 1.7, 1.4 | 2.0, 1.5, 1.4 | |
| 64 jobs write 32 MiB each | | 1.3, 1.1, 1.3 | 1.3, 1.1, 1.0 | 4.9, 4.5, 3.5 |
| With `O_RDWR` | | 0.80, 0.71, 0.77 | 0.79, 0.86, 0.65 | 5.1, 4.1, 3.6 |
| They read those | | 1.2, 1.2, 1.2 | 1.1, 1.1, 0.9 | 6.6, 5.5, 4.9 |
| With `O_RDWR` | | 0.83, 0.72, 0.81 | 0.62, 0.63, 0.53 | 6.7, 6.1, 4.9 |
| Four jobs lock and write 1,000 pieces each, seconds | | 5.7, 6.5, 9.3 | 7.3, 7.1, 10.5 | 0.01, 0.01, 0.02 |

64 readers with `O_RDWR` were slower in every run, and so were 64 without it and the locked pieces, by less. Whether that is the build or the change is not known. On RADOS, [locks gain](517-locks-ahead-of-a-stride.md).

At ten times the size, once each: 200,000 lines took 4.0 s through `>` and 3.7 through `>>`. 10 GiB were written at 0.97 GB/s and read at 0.92, or 0.55 and 0.63 with `O_RDWR`. For `bec01b4e` those were 0.76, 0.64, 0.33 and 0.45, and for tmpfs 2.1, 3.8, 2.2 and 3.6.

## The servers
```sh
rankfs bench kestrel --store rados       # 16 ranks and 12,000 clients, offered 250,000 requests a second
rankfs bench saturation --store rados    # one rank
```
Thousands of requests a second, through the library. The builds ran in turn on 32 cores, which also ran the clients and Ceph.
Each had 16 units of code generation. `kestrel` had `--faults 0 --seconds 10`, and `saturation` had `--clients 1000 --seconds 8`.

| | Goal | `60721188` | `44879182` | `a428e2f` |
|---|---|---|---|---|
| `kestrel`: a pipeline's mix | 250 | **130, 134, 132** | 133, 132, 142 | 151, 159, 162 |
| `saturation`: safe changes | 100 | **48, 52, 51** | 41, 42, 43 | |
| `saturation`: reads | 500 | 510, 547, 560 | 124, 122, 136 | |

On a slower machine of 32 cores, and without link-time optimisation, `kestrel` served **96, 89 and 79** at `f2c5ea3f`, in turn with 91, 93 and 83 at `938540b6`.

The middle row counts all of that stage's requests. The changes alone are 37, 40 and 40, against 33, 33 and 34.
The last row does not compare like with like: the older scenario reads each client's own files, and the newer one shared files.
A request of `kestrel` costs the holders 80 µs of processor time. Offered only 125, it served 114 in one run. [Journal 305](305-kestrel-profiled-at-full-size.md) has the profile and the roofline.

### Against libcephfs
```sh
rankfs bench mdtest --store rados --seconds 2 --workers 16 --against cephfs    # and pipeline, with --seconds 5
```
Thousands of operations a second, at `e3b1163`†, on 32 cores. That was before witnesses, which slow changes.

| | rankfs | CephFS | Ratio of medians | Goal |
|---|---|---|---|---|
| Create, in a directory for each client | 72, 65, 79 | 3.7, 3.6, 4.0 | **19** | 30 |
| Stat | 82, 114, 89 | 3.9, 4.0, 3.7 | **23** | 30 |
| Unlink | 65, 70, 65 | 1.8, 1.4, 1.7 | 38 | 30 |
| Create, by 256 clients in one directory | 79, 66, 89 | 3.2, 2.7, 3.1 | 25 | 10 |
| Rename between ranks | 1.5, 1.5, 1.4 | 0.51, 0.47, 0.50 | 2.9 | |
| `pipeline` | 57, 56, 64 | 6.5, 6.1, 5.9 | 9.3 | |

### Witnesses
What [a witness](../docs/operating.md#witnesses) gains and costs, with `--witnesses 0` and `1` in turn on 8 cores. Medians of three runs†, from [journal 127](127-what-a-witness-costs.md).

| | No witness | One, the default |
|---|---|---|
| `dead-clients`: the longest wait in the dead clients' own directories | 45.1 s | 0.38 s |
| One program's `fchmod` through a mount | 174 µs | 369 µs |
| The same, with servers 2 ms apart | 2.7 ms | 5.3 ms |
| `tar -x`, `cp -al` and `rm -r` of 1,452 entries | 2.4, 0.9 and 1.1 s | 3.3, 1.2 and 1.4 s |
| One rank's safe changes a second, from 256 clients | 19,200 | 18,300 |
| Its early changes a second, from 256 clients that wait for each | 30,000 | 21,000 |
| `mdtest`'s creates a second, through the library | 29,000 | 16,000 |

