# 300. The pipeline with only names lent

**The pipeline takes 4.4 times a local disk's time, where the goal is 1.5.** It took 2.8 times while attributes were lent, which [was not exact](334-lending-only-names.md). None of the attempts below is in the product.

## The whole pipeline
`examples/variant-calling/measure` at `976ac3fd`, on RADOS, built with 16 units of code generation. Each run had 8 cores of an otherwise idle machine of 32, and three ran at once. The first release and the default mount took turns on the same cores.

| | Seconds | Million trips | The mounts' processor seconds |
|---|---|---|---|
| Local disk | 43, 43, 42 | | |
| MooseFS | 94, 95, 93 | | |
| `44879182` | 201, 197, 193 | 15.5 | 497 to 515 |
| **Default** | **189, 208, 187** | 15.8 | 465 to 522 |
| **Sealed in place** | **176, 194, 176** | 15.9 | 409 to 451 |
| `nodefault_permissions` | 141, 154, 137 | 8.6 | 279 to 320 |
| That, and sealed | 110, 111, 109 | 5.1 | 181 to 191 |

During the runs of 208, 194 and 154 s the machine waited 45 processor seconds for its host, and during the others under 4.
Lent names save a stranger one trip at each step, and access lists cost one. So there are as many trips as in the first release.

**No timer of Snakemake's shows.** It ended 1.3 to 1.5 s after its last job, and 1.2 s on the disk. In a run of `5a48fb40` that was sampled every 5 s, all eight jobs were running in 19 of the 21 samples between the first job and the last.

## Why a trip is dear
**[Journal 253](253-where-the-pipelines-time-goes.md) guessed wrongly** that Snakemake's own thread is the critical path. In that run of 130 s it computed for 21, and kept the slots full. It is the jobs that are slow.

In a trace of 3 s, which itself slowed the run, the callers changed cores 9,800 times in 111,000 trips, and the cores were idle for 30% of the time. Over half of the answers from the caller's own core took under 20 µs. Most from another took 50 to 300.
A core that has only a follower looks idle to Linux. So any thread that wakes may be put there, which displaces that follower's caller, probably onto another follower's core. Three things in our code add to that:

- A release has no caller, and is taken for a newcomer's request. So each `close` wakes another reader.
- A follower leaves whenever its caller computes for a tick.
- It looks for a caller that has moved only after six late answers.

## Attempts
Eight warm starts of Snakemake at once, through four mounts, on 8 cores and the local store. That is 777,000 trips. These are single runs of `trial-followers-knobs`, which imitates lending only names. The machine's other cores were at loads of 70 to 105.

| | Seconds | The mounts' processor seconds |
|---|---|---|
| Local disk | 1.7 | |
| As it is | 7.5 | 20.2 |
| No followers | 7.9 | 23.4 |
| A release wakes nobody | 6.8 | 17.6 |
| And followers are patient, and never suspended | 6.2 | 17.4 |
| **And they look for their caller at once** | 4.7 | 12.1 |
| That, with the idle class only around each answer | 5.1 | 16.5 |
| That, sleeping while the caller wants the core | 4.8 | 12.2 |
| That, with a tick of 5 ms | 4.5 | 10.7 |
| That, with a supervisor of high priority | 5.2 | 12.8 |

At a load of 160, and with suspension, six more variants took 6.0 to 6.9 s, with no baseline beside them. So the load matters as much as the switches, and the table overstates the gain.
A quarter of the pipeline took 42.5 s as it is, 37.0 with the three changes, and 35.7 with no suspension too, but the rest of the machine was then badly overloaded. A fourth run, with a longer tick, took 78 s at the worst of that.

`trial-followers-keep-up` has the three changes without switches. It also answers checks in sealed trees by [the short way](252-a-short-way-for-repeated-requests.md), whose own share was not measured. In turn with `00dd0318`, at a load of 30:

| Seconds | Before | After |
|---|---|---|
| Eight starts, which take 1.2 from the disk | 5.7, 6.1 | 5.0, 5.0 |
| The same, sealed | 6.0 | 5.1 |
| Twenty starts on the eight cores | 15.1 | 15.3 |

**That is about 15%, and worth finishing.** It passes the mount's unit tests and the cases of loans, C30 and C96. It is not taken because the tests of whole clusters have not run on it, and nobody else has reviewed it.
Its risk is a follower that loses its core while it holds a lock, and is now spared for up to 20 ms.

## A mount for one user
Only its gain was sized, with the same eight starts, at a load of 16. The default took 5.7 and 6.1 s at a load of 30.

| | Seconds | Thousand trips |
|---|---|---|
| `noacl` | 4.1 | 448 |
| `nodefault_permissions` | 4.6 | 412 |
| That, and sealed | 3.4 | 231 |
| That, unsealed, with directories' names kept for a second (`KEEP=1` in `trial-followers-knobs`), **which is not coherent** | 3.1 | 154 |

So even its ceiling is 2.6 times the disk for a start. And it cannot be as strict as today's mount:

- The kernel's check is the only request that precedes a lent name. Without it, an `O_PATH` open or a `..` needs no request, and would be answered for a stopped mount.
- Its one user is still a stranger to others' files, so [H7](bug-H7-kernel-checks-nothing.md) returns for that user.
- `..` follows another node's move only at those checks ([C15](bug-C15-rename-sees-an-old-ancestor.md)).

## Each goal
| Goal | Figure | Cause | Attempts |
|---|---|---|---|
| The pipeline in 1.5 times the disk's time, and less than MooseFS's | 4.4, and twice MooseFS's | Two trips for each step of a path, and callers that change cores | Above; [220](220-lending-directories-to-the-kernel.md), 251 to 253 |
| Sealed in place, 1.2 times | 4.1. A seal now saves 7%, since unsealed trees have lost their advantage | [C30](bug-C30-access-allows-too-much.md) needs every check to be a request | The short way, above |
| Unpack and read a tree in half of the best peer's time | 0.9 and 0.7 of it | Two waits for the rank a file; 24 trips a file | [255](255-where-a-trees-time-goes.md); none since |
| Link and remove it, likewise | 2.3 and 2.2 times | 62 trips a link; each change waits for its witness | The same |
| Scan task directories, likewise | Level, for 1,000. 10,000 and `workflow` were not timed beside the peers | 110 trips a task | [212](212-scanning-ahead.md), 255; none since |
| `micromamba create`, likewise | 1.2 times, and 1.9 from its cache | 160 trips a file | 255; none since |
| A warm start from hard links in under 20 requests | **Met:** none | | [210](210-caching-hard-linked-files.md) |
| 5,000 of SQLite's queries a second; a lock handed over in 10 ms; 1.8 s a GiB | Not measured again. They were 930 to 1,410, 19 to 24 ms, and 1.8 to 2.2 s | See those entries | [206](206-keeping-a-lock.md), [205](205-a-queue-for-locks.md), 255 |

The ratios of trees are of the means of two runs, which are in [the benchmarks](../docs/benchmarks.md#trees-of-small-files). The other cores were at loads of 107 to 205, so there is still no quiet figure.

**Not tried.** A thread that has renamed or removed a directory stays in the book's `walks` for as long as it is busy, and so loses the short way for directories. And an `rmdir` need not have its name read from its caller's memory, if no name in that directory is lent.
