# 116. What followers gained

**[Followers](114-serving-a-caller-on-its-own-core.md) cut the unsealed engine from 133 s to 95 s, where MooseFS takes 93.** Both goals for starting Python are met. The engine's two goals are within a few percent.

| Goal | [Journal 111](111-what-leases-and-seals-gained.md) | Now, each run | |
|---|---|---|---|
| Unsealed, the engine is as fast as on MooseFS | 1.24 times as long | 1.03, 0.98, 1.03; on another machine 1.02, 0.90, 0.78 | Level; the steadier machine's median misses by 3% |
| Sealed, at most 1.4 times a local disk | 1.52 | 1.38, 1.44, 1.54; on another machine 1.54 | Missed |
| A warm start from a sealed tree five levels down, at most 1.5 times | 1.57 | 1.36, 1.32, 1.40 | Met |
| Through the tree's own mount, at most 1.2 times | 1.25 | 1.15, 1.16, 1.23 | Met by the median. **Not a gain:** it was measured in another way, and we changed nothing on that path |
| `bench imports` needs a fifth of its old requests | A third | 32% ([journal 115](115-attributes-ahead.md)) | Missed |

## The engine
Seconds for its run, on RADOS with three copies and through four mounts, each on a fresh file system. Every result was checked. MooseFS keeps its shipped caches, which may be a second stale.

**At `480297a`,** built as `scripts/start` does, on an idle machine of 32 cores. Each run was confined to 8 cores, and two ran at once on different cores: the first column beside the third, and the second beside the last two.

| Followers | The same commit with `nofollow_callers` | MooseFS | Sealed | Local disk |
|---|---|---|---|---|
| 95.3, 92.1, 95.5 | 128.2, 143.2, 133.1 | 92.4, 93.8, 93.1 | 66.3, 74.5, 72.6 | 48.2, 51.6, 47.2 |

The mounts used 148 s of processor time, down from 211.

**On a virtual machine of 8 cores,** in turn, with the code of `f76b1be` and no link-time optimisation. Its host was shared, and MooseFS alone took from 100 to 140 s there within an hour.

| Followers | Jobs in another scheduling group | `5bc0075`, before this work | MooseFS | Sealed | Local disk |
|---|---|---|---|---|---|
| 109, 101, 108 | 104, 119 | 122, 129 | 107, 112, 139 | 88 | 57 |

**So jobs that a scheduler puts in cgroups of their own may gain half as much, or less.** The first table is the case that suits the design: the mounts and the jobs are children of one shell.
Earlier versions took 82, 103 and 123 s on that machine, and 79, 89 and 97 sealed.

**Why the sealed engine still loses 20 s.** Snakemake's own process is one thread that makes about 600,000 trips, mostly to `stat` its jobs' outputs again and again, and some 10,000 requests to ranks. No seal helps there.
That this is the critical path is a guess from those counts and from the idle cores. We did not time it.

## Starting Python
The imports of `bench programs`, from five levels down, on 8 idle cores. That benchmark times each kind of start in a block, and the machine's speed drifts between blocks: one run gave 1.61 with the first followers, the next 1.27 with the old code, and the tree's own mount 1.19 and then 0.95.
So here the kinds took turns start by start. Each figure is the median ratio to the local disk's start, which took 85 ms, over 20 rounds.

| | Followers | None |
|---|---|---|
| Unsealed, under permanent names | 1.80, 1.72, 1.88 | 2.39, 2.41, 2.40 |
| Sealed, under permanent names | 1.36, 1.32, 1.40 | 1.49, 1.55, 1.47 |
| Sealed, under ordinary names | 1.65, 1.44, 1.66 | 2.30, 1.95, 2.31 |
| The tree's own mount | 1.15, 1.16, 1.23; and 1.15, 1.08, 1.12 | |

## `bench workflow`
450 tasks, twice in turn on 8 cores. The gain is not the followers' alone: small files and intents came in between, and halved the requests. **It is still slower than MooseFS.**

| Seconds | `f76b1be` | `5bc0075` | MooseFS |
|---|---|---|---|
| Run | 26.9, 28.1 | 39.7, 37.3 | 23.1, 21.9 |
| Delete | 8.8, 9.1 | 14.0, 12.0 | 4.2, 3.9 |

## Under faults
`rankfs chaos --seconds 60 --seed 1141 --mounts 4` kept every promise through 43 faults, and its bystanders waited 64 ms at most. A run of 240 s on RADOS before it filled the machine's disk, and has no verdict.

## What it costs
While Python starts, a second program calls `stat` on the same mount every 10 ms. Its first request waits until the follower next reads. Three runs of each, in µs:

| | Median | p99 | Worst |
|---|---|---|---|
| Followers | 393, 345, 319 | 1,861, 2,226, 1,987 | 2,241, 2,816, 2,621 |
| None | 210, 183, 189 | 503, 484, 437 | 1,100, 565, 1,033 |

## The regressions that journals 100 and 111 suspected
- **A streaming read is slower, and is not mended.** Reading 1 GiB on a new mount took 0.62, 0.64, **0.71**, 0.78 and 1.02 s at `6c1af07`. In turn with that it now takes 0.91, 0.98, **0.99**, 1.04 and 1.10, and about the same with no followers.
  Since then blocks are decrypted and verified, and the kernel's read-ahead has become synchronous so that one job cannot hold up another. Both are wanted, and we did not find out how they share the 0.3 s.
- **The engine's 102 s against 126 s, and `workflow`'s 28 s against 44 s,** were single runs. MooseFS, whose code did not change, varies by more on such a machine. A profile of each showed the scheduler and Python, and nothing of ours that stood out.
  We did not run the old commits again, so a regression is not ruled out.
