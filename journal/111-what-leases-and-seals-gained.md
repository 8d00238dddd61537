# 111. What leases and seals gained

**Sealing its environment cut a real pipeline from 127 s to 70 and 82 s. Leasing whole directories cut its requests by 74%, and its time hardly at all.**
All four targets were missed, three of them by less than a tenth.

| Target | Measured | Runs | |
|---|---|---|---|
| Unsealed, the engine is as fast as on MooseFS | 1.24 times as long: 123.9 s against 99.9 | One each | Missed |
| Sealed, it takes at most 1.4 times as long as on a local disk | 1.52 and 1.53: 70.0 s against 46.1, and 81.6 against 53.3 | Two each | Missed |
| A warm start of Python from a sealed tree, under permanent names, takes at most 1.5 times as long as from a local disk | 1.57: 132 ms against 84 | One, the median of 20 starts | Missed |
| Through the tree's own mount, at most 1.2 times | 1.25: 105 ms against 84 | The same run | Missed |

## How we measured

The benchmarks are those of [journal 100](100-the-baseline-of-the-second-round.md), and "the engine" is again Snakemake calling variants. "Baseline" is `65a4c5f`.
"Unsealed" is `399f847`, which has [whole-directory leases](101-leasing-a-quiet-directory-whole.md), [sealed trees](102-a-seal-is-one-record.md) and everything else that landed between the two.
"Sealed" is the same commit with `--seal`, which seals the software tree and makes the names above it permanent. Both are release builds, on RADOS with three copies, through four mounts.
MooseFS keeps its shipped caches, which may be a second stale, and has one metadata server with one copy.

Thirteen runs took twenty minutes on 8 cores of a virtual machine that ran nothing else, each on a fresh file system. Every run is here, and none failed. Their order was:
the engine sealed and local; `programs` sealed; the engine unsealed, on the baseline and on MooseFS; `programs` unsealed and on the baseline; `workflow` sealed and unsealed;
the engine sealed and local again; `workflow` local. There was no time for the other repeats that we had planned, nor for `workflow` on the baseline.

**The machine's speed varied.** The local engine took 46 s at first and 53 s later. The baseline's `programs` took 16.6 s to delete, where the same commit took 5.4 s in journal 100,
and MooseFS ran the engine in 100 s, where it took 84 s there. So a difference of a fifth between two single runs means little, and in the later runs of `programs` and `workflow` even a larger one may be noise.
The counts of requests are better evidence. Each ratio of the sealed engine is to the local run that directly followed it.

## The figures

Seconds, with the requests that reached a rank in brackets.

| The engine | Baseline | Unsealed | Sealed | Sealed, again | Local disk | Local, again | MooseFS |
|---|---|---|---|---|---|---|---|
| Install | 24.0 (23,826) | 22.0 (23,826) | 21.4 (23,824) | 29.3 (23,825) | 0.35 | 0.39 | 26.0 |
| Seal | | | 0.27 (1,989) | 0.40 (1,989) | | | |
| **Run** | 126.9 (132,769) | 123.9 (34,329) | **70.0** (27,184) | **81.6** (22,290) | 46.1 | 53.3 | 99.9 |
| Check | 0.01 (2) | 0.02 (8) | 0.03 (8) | 0.02 (8) | 0.01 | 0.02 | 0.02 |
| Delete | 9.23 (15,733) | 10.6 (15,240) | 0.29 (721) | 0.41 (725) | 0.28 | 0.33 | 5.06 |

A sealed tree is deleted with `rankfs seal --remove`, which [hides its name](103-removing-a-sealed-tree.md) and leaves the rest for later. That later work is not in these times.

| `programs` | Baseline | Unsealed | Sealed |
|---|---|---|---|
| Unpack | 7.86 (9,878) | 7.51 (9,878) | 7.74 (9,878) |
| Read, before any seal | 3.34 (4,775) | 2.67 (3,465) | 2.44 (3,403) |
| Seal | | | 0.13 (346) |
| A cold start | 0.51 (393) | 0.51 (327) | 0.39 (250) |
| 20 warm starts | 6.45 (233) | 6.55 (5) | 2.69 (0) |
| **Their median, in ms** | 327 | 323 | **132** |
| Link | 12.0 (4,447) | 7.79 (5,338) | 5.63 (2,982) |
| Random names | 7.47 (12,019) | 4.27 (12,016) | 3.51 (12,029) |
| Delete | 16.6 (12,377) | 5.58 (13,631) | 8.00 (9,906) |

The sealed run also started Python in two other ways:

| | A cold start | 20 warm starts | Their median, in ms |
|---|---|---|---|
| Through the tree's own mount | 0.28 (238) | 2.06 (1) | **105** |
| From a copy on the local disk | 0.09 | 1.74 | 84 |

| `workflow --clients 8 --scale 0.5`: 450 tasks | Unsealed | Sealed | Local disk |
|---|---|---|---|
| Seal | | 0.17 (346) | |
| Run | 44.4 (72,235) | 26.5 (73,725) | 4.66 |
| Tasks an hour | 36,524 | 61,020 | 348,008 |
| A result is seen late by, in ms: median, p99, worst | 33, 79, 100 | 31, 89, 114 | 24, 50, 51 |
| Delete | 18.0 (9,699) | 14.9 (9,653) | 0.21 |

## What we conclude

- **Seals gain time.** The sealed engine ran 1.6 and 1.8 times as fast as the baseline, and both runs beat MooseFS. A warm start is 2.5 times as fast as on the baseline. Sealing took at most 0.4 s.
- **Leases save requests, and we saw them save no time.** Twenty warm starts ask 5 times instead of 233, and last as long. That fits what journal 100 expected: the time goes between the kernel and the mount.
- **Unsealed `workflow` may have become slower.** It took 44 s, where the baseline took 28 s in journal 100, on another machine. It ran soon after the baseline's slow `programs`, so the machine may be the cause,
  but with no run of the baseline beside it we cannot tell. For the same reason, the sealed run's 26.5 s does not prove a gain.
- Unsealed `programs` asks more often than the baseline to link (20%) and to delete (10%). Its shorter times in the last three stages are no gain either: the baseline was unusually slow there.
