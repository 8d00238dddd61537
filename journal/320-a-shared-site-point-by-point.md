# 320. A shared site, point by point

Quotas, scans, limits, repair and containers were built ([275](275-quotas.md), [280](280-scanning-the-tables.md) to [290](290-containers.md)), but timed on an overloaded machine, and some were never tried at size.

Unless said otherwise, figures are from an otherwise idle machine with 32 AMD EPYC cores, the local store in memory, and a release build with 16 codegen units of `f300af61`.
That is the branch `trial-purge-steps`, where the environment chooses each variant of `scripts/bench-usage`. Variants ran side by side on cores of their own, three times.

| Goal | Figure | Verdict and cause | Attempts |
|---|---|---|---|
| Usage stays exact | Also on RADOS, through 28 faults and 13 takeovers | Holds, by the rule for links below | One run of `chaos --quotas` |
| A confined mount learns of no other tree | | Was mended already ([H580](bug-H580-a-linked-file-names-another-trees-quota.md)) | |
| `du` of 100 million files in 10 s | 4.0, 3.7, 3.7 s | Holds on 32 cores. On 8 busy ones it took up to 11.2 s | |
| `find` in 2 minutes | 4.5, 4.7, 4.6 s | Holds | |
| A purge removes 20,000 files a second | 18,600, 21,500, 20,700 | Holds in two runs of three. The host held up the first | Four variants |
| It at most doubles others' p99 | 10.8, 4.3 and 4.9 times | **Missed.** It shares the rank's one machine with them | Shorter steps took it from 41 times or more |
| `top` names a flood in 5 s | 2 s, six times | Holds | |
| A limit gives others their p99 back | 4.0 ms beside 50 limited clients, and 68 beside 1,000 | **Missed for a wide job.** It goes with the number of clients, and not their rate | Random phases; [C640](bug-C640-a-limited-jobs-renames-hold-up-others.md), which brought [C641](bug-C641-failing-renames-escape-a-limit.md) |
| `repair` ends clean, and lists the losses | 40,406 paths and 62 or 63 damaged objects, on both stores | Holds. A lost journal still gives a gap, and no paths | Nothing broke |
| All this costs 5% at most | `workflow` 0.1 to 1.1%; safe changes 10 to 17% | **Missed at saturation with all of it in use.** Cause not found | Only measured |
| `dpkg` in a writable overlay | It fails in the kernel's overlay, and works in `fuse-overlayfs` | **Missed.** The kernel checks a file's first name for ever | Both were run. Two mends, on paper only |

## A purge beside other jobs
500,000 files, on 8 cores. The other job is an open loop of 4,000 requests a second. Its p99 of reads was 3.0 to 6.4 ms when calm. In the first runs, the machine's processors waited 21 s for the host, against 1 s later.

| Variant | Its p99, ms | The removal, s |
|---|---|---|
| 16 names in a step, as before | 1,982, 154, 156 | 23.1, 20.2, 19.9 |
| The same, with that job spread over 64 clients and not 8 | 26, 28, 25 | 24.7, 22.2, 21.3 |
| **4 names in a step, and 4 files in a step of freeing** | 67, 17, 20 | 27.0, 23.3, 24.1 |
| That, and the inode deleted along with its name | 65, 11, 11 | 24.1, 20.3, 20.7 |

Each of 8 clients has 2 ms for a request, and the median read takes 1.4 when calm. So a little more wait becomes a backlog, and that is what the seconds were. The holder's profile is flat: no function has 4% in any thread.

The last variant is the best on both counts, and still misses. It stays on the branch. It gives up the second census before a file's bytes go, and the simulator has not judged it.

An outside check meanwhile found that a purge could lose a write ([A650](bug-A650-a-purge-takes-a-file-that-is-being-opened.md)). All four variants have its mend.

## After a limit
The guess was that a job's 1,000 clients hear of a limit together, and then send in volleys. So each now begins at a random phase.
**That showed no gain:** on 16 cores the other job's p99 was 69, 69 and 68 ms with it, and 77, 89 and 47 without. It was kept, since it is one line.

The next guess was a passing backlog of the flood's deleted files. Single runs on 8 reserved cores of a busy machine, without LTO, speak against that:

| Flood, limited to 2,000 requests a second | The other job's p99, ms |
|---|---|
| None | 4.7 |
| 1,000 clients, before the phases, in three periods one after another | 41, 50, 71 |
| 1,000 clients, with them | 30 |
| 50 clients, with them | 4.0 |

The median is the same in the last two. The holder's processor time in each 50 ms swings threefold with 1,000 clients, and by half with 50.
So some work that grows with the clients comes in bursts. Their reports of load and the purge's census are both such work, and were not told apart.

## What it all costs
"In use" has quotas on `/`, its user and its group, a limit on another job, and the counting of load. "Bare" has none, and its counting is switched off. Each had 16 cores, and they changed sides.

| | Bare | In use |
|---|---|---|
| `workflow`, seconds to run | 41.4, 43.6, 41.7 | 41.5, 43.8, 42.1 |
| And to delete | 12.2, 12.8, 12.7 | 12.0, 12.5, 14.0 |
| `saturation`, 500 clients for 5 s: thousands of safe changes a second | 41.9, 37.4, 43.4 | 34.8, 33.6, 38.2 |
| Thousands of reads a second | 173, 188, 209 | 176, 178, 192 |

Profiles had put this at about 1%, which three pairs of three contradict. In 275, quotas alone made no clear difference. While any limit exists, each call takes its client's lock once more, so that is the first suspect.

## A file that is linked out of a tree
It stays charged after its name inside is removed, and that is the rule. `ln work/f out/f; rm work/f` is how pipelines publish, and the `rm` cannot tell whether `out` is in the tree, since nothing leads from a file to its other names.
To lift the charge there would let every such file escape its quota. To know would take a count of links for each tree in each file, which is a new stored layout, and a change of charge at each job's link to a shared reference.
So usage is exactly the sum of the inodes that are charged, which `check` verifies, and `quota recount` goes by names again.

The run of chaos was `--quotas --store rados --seconds 60 --job-scale 10 --seed 1 --starved`, of `5a48fb40`, with Ceph on the same three cores of a loaded machine. Its only complaint was of 16 slow calls by bystanders, of 975 ms at most.

## Repair
`cases/repair/large_repairs.py`, with `5a48fb40` on three busy cores. A third of the packs, 30 blocks and every table were damaged at once.
The repair took 3.0 s on the local store and 5.6 s on RADOS. It listed the 4,932 and 3,528 paths that were lost, and `check` and a backup then passed.

On RADOS, a journal with 16 flipped bytes lost 1 path, one that was cut short 2, and a missing one 15, as on the local store.
The case of an unreadable one first flipped the object's first 16 bytes, as it does a local file's, and failed because `repair` found nothing damaged. The local store has its own header there, and RADOS has none: those bytes lay before the checkpoint, and a restart with no repair had every path whole. The case now overwrites the whole object.

## Links in an overlay
[290](290-containers.md#overlays) has the cause. `dpkg` stops at its first link, `status-old`. Under `fuse-overlayfs` 1.10, with all layers on a mount, it installed, upgraded and removed a small package with a hard link.
Two more mends were weighed against the kernel's source, and neither was built.
- Answer a look-up of the old name with the truth, and its repetition after ESTALE with the old file. The kernel repeats only once, so that fails for a call with two paths, or a name that has had three files.
- At the `link`, have the kernel move its first entry to a hidden name that always leads to the file. That looks sound, but needs a rename by the mount itself before the caller's next call, and a name by which no other user may reach the file.
