# 100. The baseline of the second round

**This round's baseline is `65a4c5f`.** It has most of the round's fixes for lost data and stopped ranks, and none of its work on speed.
There a real pipeline took 3.1 times as long as on a local disk, and 1.5 times as long as on MooseFS.

## Why the old benchmarks misled

`rankfs bench` showed 19 to 60 times CephFS, yet a real pipeline ran more slowly on rankfs than on MooseFS or JuiceFS. Both were true.
The old workloads mostly call the library, keep each client to its own directory or prefix, and write no contents. That is the case which
grants make cheap. A real job goes through a mount, spends most of its calls reading software, writes contents, and hands its files to another node.
The table of `mdtest` below shows the gap within one benchmark: 71,000 creates a second in private directories, and 3,600 with random names in a shared one.

## What the new ones do

All three run real programs through four mounts, hand the work from mount to mount, and check the results.

- `bench command` times the stages of any program. With [examples/variant-calling](../examples/variant-calling/README.md) that is Snakemake,
  running 130 jobs of bwa, samtools and bcftools from an environment on the file system. We call this the engine.
- `bench workflow` does what Nextflow and Cromwell do, at any size. A driver makes hashed task directories, other nodes start Python from a
  shared tree and write outputs, and the driver polls, publishes and deletes.
- `bench programs` unpacks Python's library, reads it, starts Python from it, hard-links it, writes small files with random names, and deletes it all.

## How we measured

Everything ran on an idle machine, on 8 of its cores, one file system at a time, each started afresh, within half an hour. "Old" is `6c1af07`, where the round began,
with the benchmarks of `5bb91fa` added. Both are release builds, on RADOS with three copies. MooseFS and JuiceFS keep their shipped caches,
which may be a second stale, and have one metadata server with one copy.

**Nearly every figure is from a single run,** and every run is here. None failed. Only the old code's `programs` ran twice, and its stages
agreed within 8%. There was no time for ceph-fuse, except in streaming.

## The figures

Seconds, with the requests that reached a rank in brackets.

| The engine | Old | Baseline | Local disk | MooseFS | JuiceFS |
|---|---|---|---|---|---|
| Install | 16.5 (23,826) | 19.7 (23,826) | 0.37 | 24.6 | 23.3 |
| **Run** | 102.1 (136,538) | **126.3** (143,596) | 41.1 | 83.7 | 77.8 |
| Check | 0.03 (8) | 0.02 (2) | 0.01 | 0.01 | 0.02 |
| Delete | 7.1 (15,764) | 10.0 (15,746) | 0.26 | 3.9 | 13.0 |

| `workflow --clients 8 --scale 0.5`: 450 tasks | Old | Baseline | Local disk | MooseFS | JuiceFS |
|---|---|---|---|---|---|
| Run | 30.9 (78,526) | 28.0 (78,171) | 4.2 | 25.9 | 15.9 |
| Tasks an hour | 52,475 | 57,798 | 382,401 | 62,475 | 101,747 |
| A result is seen late by, in ms: median, p99, worst | 32, 75, 96 | 31, 72, 81 | 25, 50, 51 | 51, 129, 153 | 37, 78, 85 |
| Delete | 11.6 (10,821) | 10.6 (10,807) | 0.20 | 3.7 | 10.1 |

| `programs` | Old | Old, again | Baseline | Local disk | MooseFS | JuiceFS |
|---|---|---|---|---|---|---|
| Unpack | 8.38 (9,878) | 7.78 (9,878) | 9.12 (9,878) | 0.16 | 12.3 | 7.94 |
| Read | 2.80 (4,795) | 2.66 (4,789) | 3.06 (4,788) | 0.08 | 2.86 | 1.42 |
| A cold start | 0.51 (388) | 0.51 (387) | 0.55 (394) | 0.09 | 0.31 | 0.26 |
| 20 warm starts | 6.82 (233) | 6.67 (233) | 7.20 (233) | 1.95 | 4.28 | 2.85 |
| Their median, in ms | 335 | 333 | 365 | 93 | 213 | 141 |
| Link | 8.47 (4,378) | 8.08 (4,179) | 9.50 (4,417) | 0.03 | 2.51 | 2.10 |
| Random names | 4.15 (12,027) | 4.14 (12,024) | 4.68 (12,020) | 0.05 | 5.43 | 3.35 |
| Delete | 5.50 (12,395) | 5.38 (12,388) | 5.39 (12,383) | 0.15 | 4.59 | 11.6 |

**Streaming.** `dd bs=1M conv=fsync` wrote 2 GiB of random bytes on one mount, and `dd` read them on another, three times on one cluster.
Then `cmp` compared the last copy with the original, through a third mount.

| Seconds | Old | Baseline | ceph-fuse |
|---|---|---|---|
| Write | 3.68, 4.01, 12.0 | 3.78, 3.37, 3.42 | 6.64, 5.63, 13.7 |
| Read | 6.61, 1.90, 1.83 | 2.86, 3.34, 3.16 | 6.55, 4.00, 3.79 |
| `cmp` | 7.30 | 6.68 | 4.75 |

By the medians, the baseline writes 1.9 times and reads 1.3 times as fast as ceph-fuse, against a goal of 0.8. The one `cmp` ran at only 0.7 of ceph-fuse's speed.

**Through the library.** In `failover --faults 4`, both commits stalled for 0.16 s, and other ranks for 0.06 s. The old code served 56,748 operations a second
and the baseline 57,986, with no wrong answer, eviction or deposed server. `mdtest --seconds 2` gave 38,241 and 37,043 a second overall:

| Operations a second | Old | Baseline |
|---|---|---|
| Private: create, stat, unlink | 77,773; 135,386; 75,223 | 70,845; 116,395; 76,096 |
| Shared, with prefixes | 61,418; 85,713; 70,573 | 63,056; 134,041; 84,841 |
| Handed to a partner | 45,787; 93,395; 15,069 | 31,684; 132,530; 11,030 |
| Random names | 2,849; 53,950; 2,687 | 3,604; 53,044; 3,661 |
| Across ranks: link, unlink, rename | 1,271; 1,313; 1,658 | 1,197; 1,335; 1,770 |

## What the fixes cost

- **The engine ran 24% longer,** with 5% more requests. One pair of runs cannot tell the code from the machine: its install and delete were 19% and 40% longer
  with the same requests, while the delete of `programs` was level and `workflow` was 9% shorter. A later gain should therefore be stated against both commits.
- **`programs` is 6 to 18% slower** in every stage but the delete, against either of the old runs, with nearly the same requests. So the cost is probably in each call.
- **A streaming read takes 3.2 s where it took 1.9,** by the medians, though the old code's first read was the slowest of all. We suspect that read-ahead
  became synchronous, or that blocks are now decrypted and verified. We have tested neither guess.
- Takeovers stall no longer than before. The stages of `mdtest` moved both ways, from 31% slower to 56% faster, and at two seconds each we draw nothing from them.

Twenty warm starts of Python ask the ranks only 233 times, and still take nearly four times as long as from a local disk. That time is spent between the kernel and
the mount, so fewer requests alone will not bring it down.
