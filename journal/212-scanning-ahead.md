# 212. Fetching ahead of a scan

## The problem
A scan of a work tree had the worst ratio to a local disk. Each task directory cost five requests in turn: a look-up, its counts, its listing, the exit code's bytes, and a useless read-ahead of its neighbours. Going to each by its hash cost six.

| Option | Verdict |
|---|---|
| A query for a whole subtree | On paper. Fewest messages, but a new place to check credentials, hand out tokens and bound work |
| Send a directory whole with each look-up of it | On paper. Every path would take leases that others' changes must revoke |
| Follow a scan by the cache's hits | On paper. It could hide every wait, but would tax the hottest path |
| **At a miss, send ordinary queries for the next directories** | Chosen (`client/src/machine/scans.rs`). The rank and the judges see nothing new |

The window doubles up to 64 while misses follow the listing, and drops to none at one that does not. Refusals end a scan, so a busy tree is soon left alone. A file whose name was also read in an earlier directory brings its namesakes in the next ones.

## What it gained
Requests for 2,000 task directories of five files, in 256 groups (`rankfs bench trees --scale 0.2`).

| | Before | After | Of the gain, by namesakes |
|---|---|---|---|
| In order | 10,839 | 2,892, most of them not waited for | 3,458 |
| By hash | 12,765 | 4,444 | None: it added 657, and saved 576 |
| `rm -r`, besides its changes | 6,795 | 2,567 | |

A scan by hash passes for one in order more often as the cache fills, which here did no harm. A session still empties its cache at 4,096 read grants, so a second scan of 10,000 directories is as cold as the first.

## Times
All on four cores of a busy machine, on the local store in memory, as an ordinary user. No quiet machine was used, so only the counts are sure.

Builds from before and after 210 to 212, in turn, each time on a new mount, at loads of 53 to 60. The tree has 2,000 directories of five files.

| | Seconds before | After | Requests before | After | Trips out of the kernel, both |
|---|---|---|---|---|---|
| `find -printf %s` | 13.9, 9.9, 13.4 | 9.7, 8.7, 9.1 | 6,783 to 6,915 | 2,285 to 2,405 | 82,884 |
| `cat */*/c` | 2.8, 3.4, 2.7 | 2.3, 2.1, 1.7 | 8,783 to 8,798 | 2,785 to 3,211 | 58,829 |

Seconds for the large size of `rankfs bench trees --scale 0.1 --target posix:...`, one run each, with one rank. Only `44879182` had link-time optimisation. The peers keep their shipped caches, which may be stale.

| | `44879182` | After | JuiceFS | MooseFS |
|---|---|---|---|---|
| The load at its end | 100 | 179 | 71 | 63 |
| Unpack | 4.2 | 4.0 | 4.7 | 3.8 |
| Read | 1.5 | 2.7 | 1.2 | 1.7 |
| Link | 5.6 | 5.5 | 2.0 | 1.2 |
| `rsync` | 10.2 | 10.2 | 10.5 | 9.6 |
| Remove | 2.5 | 3.3 | 2.0 | 0.5 |
| Scan 1,000 task directories; by hash; remove them | 3.2; 2.2; 8.0 | 4.3; 2.6; 8.3 | 1.7; 1.6; 5.5 | 1.5; 1.5; 1.1 |
| `micromamba create`; again | 15.8; 9.2 | 19.4; 10.3 | 8.5; 2.3 | 9.3; 1.3 |
| `workflow` | 4.2 | 5.9 | 2.3 | 2.5 |

**The aim of twice the best peer is missed at every stage, and that run shows no gain in time at all.** Its loads differ too much to say whether it shows a loss.
I had guessed that requests were most of a scan's time. With the rank on the same machine they were a third at most, and the rest is the kernel's trips, which this work does not touch. A profile of the mount in `tar`, `cp -al` and `rm -r` was flat but for switching threads, at 29%.

The library's `pipeline` made 0.52 requests an operation before and 0.53 after, at 4,244 and 4,459 a core-second of holders, against 4,680 and 4,225.

**The loss in `workflow` that [journal 199](199-what-these-mends-cost.md) suspected did not show.** Debug builds of `44879182` and `e32640a2`, in turn at `--scale 0.1` and a load of 55, took 15.8, 15.1 and 15.9 s against 13.7, 11.7 and 11.7, with 13,700 requests against 8,700. RADOS was not tried.

## Review
Of 210 to 212, by a non-author, under the faults of [201's](201-what-a-stream-costs-a-mount.md#review). Nothing was stale in 11,268 looks at hard-linked files, by name and by descriptor, right after eight kinds of change to counts that had rested. Nor in 12,678 looks at a directory's counts after up to six changes at once,
nor in 4,680 directories that a scan came to while those just ahead of it were rewritten, replaced and exchanged.

`a_scan_in_order_is_fetched_ahead` allows 90 misses in 120 directories, which says little. It runs with a rank's tiny cache, whose answers come late. `a_scan_of_warm_rows_seldom_waits` now demands under 60 with a real one.
