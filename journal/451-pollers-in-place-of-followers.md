# 451. Pollers in place of followers

**Problem.** The real pipeline makes 15.8 million trips, and the mounts spent 22 to 34 µs of processor time on each. A [follower](114-serving-a-caller-on-its-own-core.md) belonged to one caller. It had to be ordered, moved and
restored for each spell of calls, followers took turns to read because their reads could block, and an answer for another core travelled as a boxed closure.

**Choice.** A poller belongs to a core, and its reads never block ([450](450-our-own-read-loop.md)). `crates/fuse/src/readers/` has the design. The times in this table are of eight starts, mostly with the idle cgroup of [452](452-pollers-and-scheduling-groups.md).

| Question | Tried | Chosen |
|---|---|---|
| A request from another core | Serving it where it was read took 3.3 s against 2.3 to 2.6 (the toy below). A prototype passed the *answer* | The **request** is passed. That is as if the other poller had read it, so no operation can tell, and no reply is ever late. The sender takes it back after 6 µs, so no mailbox needs emptying |
| When to read | At first in every turn of the spin. But a spinning poller then gets to other cores' requests before their own pollers, which need a context switch first. A third were passed, and a sixth passed in vain | Only after it has lost the core or has had a request, and otherwise every 20 µs. In the toy that took the passed requests from 64,000 to 37,000 of 221,000, and the looks at `/proc` from 10,000 to 4,000. The time did not change by more than a busy machine's noise |
| How long to spin | 25, 100 and 400 empty reads took 8.1, 4.5 and 5.0 s | 150 µs |
| A poller that is pushed aside after it has answered | Evicting it after 1 tick took 4.4 to 4.8 s, and after 4 ticks 4.1 to 4.7, with 250 evictions against 883. A tick of 0.4 ms took 4.8 to 5.2 | 4 ticks if it may hold a lock, 10 if not, and 1 if its request is still open. The kernel says whether it is: it refuses an answer to that request's interrupt with ENOENT or with EINVAL |
| When to bar them | Only callers' waits for a tick counted. With 24 starts on 8 cores, 1.1 million requests were then passed in vain, and it took 21.6 and 22.5 s against the followers' 18.7 and 20.1 | A request that is passed in vain costs two that were served locally |

## Figures
A virtual machine of 32 cores with Linux 7.3, on which four such trials ran at once, on 8 cores each. So all are slower than they would be alone. Builds have no link-time optimisation. Jobs are in another session than the mounts.
*Pollers* is their first version, which read in every turn and evicted after one tick, and is without the fast path of [456](456-stored-answers-and-receipts.md). The *toy* mirrors a tree from memory through the same readers, with no second trip for lists.
A *start* is `python -m snakemake --version`, five levels down, as a stranger, all through one mount. Each figure is one round.

| Seconds | Disk | `bec01b4e` | Pollers | Sleepers only |
|---|---|---|---|---|
| 8 starts | 1.4, 1.4, 1.3 | 8.8, 9.2, 8.7 | 5.7, 5.3, 5.5 | 8.2, 9.0, 9.1 |
| The mount's processor time in those | | 26.1 | 20.8 | 21.3 |
| 4 starts beside 4 busy loops | 1.0, 0.9, 0.9 | 6.1, 6.7, 6.8 | 5.0, 5.1, 5.0 | |
| Those loops' share of their cores | 100.0% | 99.8% | 99.9% | |
| 4 starts beside 8 busy loops | 6.1, 6.2 | 42, 41 | 33, 31 | |
| Those loops' share of their cores | 91.7% | 92.1% | 90.4% | |
| `measure --store local`, one run | 47 | 203 | 170 | |
| The mounts' processor time in that | | 532 | 551 | |
| The toy, 8 starts | 1.4, 1.3, 1.4 | | 2.7, 2.6, 2.6 | 4.4, 3.8, 4.0 |

On the full node the pollers served 1% of the requests, as they were barred. The loops had 1.7 points less there, but for three quarters of the time, and the mount took 10.9 processor seconds against 12.3.

The final pollers were timed only together with the fast path, on 4 cores of a machine at a load of 50 to 60, in turn with `bec01b4e`. Each figure is one round.

| Seconds | Disk | `bec01b4e` | Now |
|---|---|---|---|
| 4 starts | 1.1 | 5.2, 6.0 | 5.1, 3.8 |
| 12 starts | 3.4 | 16.2, 16.3 | 11.6, 10.9 |
| 2 starts beside 4 busy loops | 4.2 | 21.9, 25.3 | 15.3, 5.8 |
| Those loops' share of their cores | 85% | 85%, 85% | 83%, 73% |
| A bystander's longest `stat` meanwhile, in ms | | 17, 54 | 22, 9 |

So a full node is no slower. **That loops lose at most 1% is shown only where they have cores to themselves.** In the round with 73%, the pollers stayed at work and the starts took a quarter of the time.
The loops lost 6.2 processor seconds in that round and 10 in the other, against 13 and 15 with `bec01b4e`, and 2.6 on the disk.

## The roofline
A trip is two context switches and two system calls of the mount's, besides the caller's own work in the kernel. One caller in a loop of `stat` on the toy took 7.3 to 9.1 µs a trip on a busy machine, half of it the caller's.
On the machine above it took 11 to 13 µs, and 23 to 26 with sleepers only. So there the pipeline's 9 million trips, once lists need none, cost at least 105 processor seconds, of which 60 are the mounts'.

What lies between that and the figures above is the mount's own work on each request, and [the scheduling groups](452-pollers-and-scheduling-groups.md).
