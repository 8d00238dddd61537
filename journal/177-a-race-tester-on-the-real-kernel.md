# A race tester on the real kernel

## The problem
About ninety of the defects in section B lie between the mount and the kernel's page cache. The simulator has no kernel, and the differential test has no `mmap` or `sendfile` and makes one call at a time.
So each was found by a script that somebody wrote for a suspicion, and each mend was tried only against the suspicions of its day. A rewrite of that code needed a gate that suspects nothing.

## Options
| Option | Verdict |
|---|---|
| A model of the kernel in `crates/models` | It holds only what we already know of the kernel, and the kernels differ |
| fsx on two mounts | It has one process and compares with a copy in memory, so it cannot overlap two calls |
| One script for each shape, with a check of its own | That is `cases/mappings/pages.py`. Each check sees one symptom |
| A search for a linear order, as in `crates/chaos` | Writes are not atomic even on a local disk, and close-to-open has no one order |
| **A judge for each byte by itself** | Chosen. It needs no search, so it keeps up with the workers |

## The design
Workers are processes, each in its own process group. A shape gives each a node and some moves, and a seed draws among those. Each call is recorded with the times of its beginning and end.
A byte's value names its writer and, modulo 42, the change. Nobody writes zero, so a zero needs a hole.

The judge treats each byte as two registers: its value, and whether it is inside the file. A change replaces another if that had ended on the same node, or had been synced on the other, before it began. A reader must know of its own node's changes,
and of the other's up to its last `open` or lock, or up to now with `--coherent`. Appends are found from the last contents, and are then writes like any other.

Three things had to be allowed, or a local disk or an honest lapse would fail:
- **Zeros beside a truncation.** In 3 s, `sendfile` showed them 47 times on ext4 and 198 times on tmpfs, and `read` never. They are counted by their way, and fail nothing.
- **A store beyond the end** may be kept or not, and may come back after a later lengthening.
- **A store of the value that a stale page holds** (B24) counts only in the shape that is about it, and only in rounds in which no call took 200 ms. A lease cannot lapse sooner.

One thing had to be added, or B82 stayed hidden. An `open` with `O_TRUNC` that has not returned may take effect at any time, which excuses every SIGBUS meanwhile. So if only one truncation can explain what a `stat` saw, it counts as done.

## What it found at `44879182`
Linux 7.3, 3 s a shape, at a load of 45 to 90 on 32 cores. The controls on ext4 and tmpfs made 1.1 and 1.6 million calls and found nothing.

| Shape | Rounds that failed | Defect |
|---|---|---|
| `flag` | 4 of 13 | B24 |
| `long-appends` | 12 of 12 | B12 |
| `emptying` | 12 of 12 | B82 |
| The other 13 | None of 140 | |

**It did not find what was left of B25,** not even with `--stall`, which stops a mount or its helper for up to 2.5 s in each round (10 rounds a shape). That needs a stop between two steps of one call, or one of 30 s.

On Linux 6.1 under emulation, at 10 s a shape, only `long-appends` failed. `emptying` had time for one round there.

## What it found in the lease on pages
The first build with the lease ran 15 shapes, all but `long-appends`, for 10 minutes on each kernel, side by side on four cores at a load of 125 to 250.

| Linux | Rounds | Calls | Found |
|---|---|---|---|
| 7.3 | 2,004 | 802,000 | In 4 rounds of `writes-and-stores`, a node's last page lacked that node's own finished write |
| 6.1 | 119 | 17,500 | A fault of the judge's |
| 6.12 | 125 | 16,200 | The same |

- **The last page.** A sweep passed over a write's last page, while a fill of that page had read the older bytes. With seeds 10005, 10036 and 10038 repeated, six runs at once on two cores, 12 of 641 rounds failed. With that fill sent back to read again, none of 643 did.
  A shape made for it, with one page and nothing but writes and loads, did not show it in 93 rounds, and was dropped.
- **The judge's fault.** A store beyond the end stayed in its node's page, and showed there after a lengthening. mmap(2) allows that, so the nodes' last contents may now differ in such a byte.
- Rounds in which one node truncates beside the other's dirty pages mostly had a call of 1 to 3 s, and no wrong byte. At `44879182` no call of `truncations` took over 56 ms.

## What it cannot see
- A seed fixes the calls and not their interleaving, so a finding may need `--repeat` and many rounds.
- A byte that is stale by exactly 42 changes of one worker, and the place of an append to a file that is also truncated.
- Reads straight into a mapping (B21, B44), appends by flag (B5) and dead nodes. Their cases remain.
- Under emulation a round has a tenth of the calls or fewer, so it shows an old kernel's rules better than its rare races.

## Review
Somebody who had not written it read the judge, and tried whether it can fail, and whether its cases fail by luck.
- **It can fail.** At `44879182`, `flag` failed 5 of 9 rounds, `long-appends` 9 of 9 and `emptying` 3 of 4.
- **No case failed by luck:** none of 112 runs on Linux 7.3, nor of 7 on 6.1, nor any of about 1,100 more rounds, at a load of about 80 on 32 cores.
- **The cases judge close-to-open only,** since they do not pass `--coherent`. With it, 14 shapes passed. `one-node-watched` and `anything` failed 31 of 381 rounds where a mapping or `sendfile` ended at a size that another node had since raised, which the manual allows and that option does not.
- **On 6.1 a case makes only 18 to 126 calls** at that load, so it is little more than a proof that the shape runs. And `flag` checks B24 in no round that has a call of 200 ms.
- The allowance for a store beyond the end needs that very value, stored there while the byte may have been absent, and each node's last read is still judged by itself. It hides nothing else.
