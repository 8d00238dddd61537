# 114. Serving a caller on its own core

**Problem.** Unsealed, the real pipeline (the engine of [journal 100](100-the-baseline-of-the-second-round.md)) took 130 s where MooseFS took 100 and a local disk 57, although
it asked the ranks little. [Journal 47](47-a-wake-up-costs-more-than-a-request.md) had found that a trip out of the kernel costs mostly wake-ups, and had left one idea unbuilt.
[Journal 116](116-what-followers-gained.md) has the final figures.

## What the engine asks
A log of 18 jobs, with the environment three levels down, had 932,000 trips. A whole run has about 6.5 million.

| Look-ups | `getattr` | `readdir` | `open`, `flush`, `release` and `ioctl` |
|---|---|---|---|
| Over 70% | 16% | 2.4% | 1.6 to 1.7% each |

So dropping flushes and `ioctl`s, which was the plan, could save 3% at most. The look-ups and `getattr`s can go only if the kernel caches them, which needs a second assumption about
time ([journal 18](18-kernel-caching.md)). That left the price of a trip. With eight jobs on eight cores, 30% of the processor's time was idle, and the mount's own code had 4%:
the rest of its share was the kernel's scheduler. Making a cache hit free of allocations and locks would gain next to nothing, so we did not.

## A toy first
A file system of 50 lines of C answered look-ups, for callers that computed for 100 µs between `stat`s of eight trips each. These are µs a trip, on a virtual machine of 8 cores, one run each.
"Apart" puts the readers in another scheduling group than the callers, as a cgroup does, or a session where Linux has autogroups.

| Callers on each mount × mounts | 1 × 1 | 2 × 1 | 2 × 4 | 8 × 1 | Apart: 1 × 1 | 2 × 1 | 2 × 4 | 8 × 1 |
|---|---|---|---|---|---|---|---|---|
| Readers sleep in `read` | 55 | 52 | 13 | 46 | 66 | 67 | 21 | 54 |
| One is pinned to each caller's core, in the idle class, and sleeps in `poll` | 10 | 24 | 9 | 22 | 10 | 32 | 17 | 47 |
| It spins instead | 9 | 12 | 11 | 79 | | | | |
| And passes answers to the right core | 9 | 10 | 9 | 10 | 20 | 21 | 46 | 24 |
| **And yields as it spins** | 9, 10 | 9, 10 | 22, 11 | 11, 15 | 14 | 16 | 30 | 18 |
| The same in the normal class | 22 | 19 | 10 | 10 | 20 | 19 | 62 | 20 |

Each of the three parts is needed.
- **The idle class.** When a reader replies, Linux wakes the caller on an idle core if it can, so pinning the reader only chases the caller away. A core that runs nothing but the idle class counts as idle.
- **Not sleeping.** FUSE has one queue, and a request wakes either the reader that has slept longest or all that are in `poll`. Neither is the one on the caller's core. A follower
  that the caller has pushed aside needs no waking: it runs as soon as the caller waits.
- **Passing answers.** With eight callers, most requests are read by another caller's follower. If that replied, each would be a wake-up across cores again.

## In the mount
**The first version slept in `poll`** (`53eb9c5`), because that burns nothing. One start of Snakemake fell from 1.25 to 1.0 s, but two at once gained nothing, and the engine took 132 s against 130.
We had built it after trying the toy with one caller only.

**The second spins and passes answers** (`c8c838f`). Eight starts at once through four mounts, three times over, took 7.0 s against 10.8 with it turned off, and 3.9 from a local disk. The engine took 103 s against 130.

**Scheduling groups were a surprise.** The idle class orders threads only within a group. The mount called `setsid`, which with autogroups gave it a group of its own, entitled to half of the caller's core. There the same
starts took 9.3 s. A mount now only leaves its process group, as the servers of a local cluster do, so it shares a group with whoever made it. Jobs under a scheduler's cgroups will still be apart, and gain less.
We tried to make the mount's group light on a follower's core by giving another of its threads a very high priority. That worked in the toy, could not be told from noise in the mount, and went.

**Starvation** was journal 47's reason not to build this: a follower can lose its core while it holds a request or the client's lock. A supervisor looks every millisecond, and gives a follower that has answered nothing the normal class
and another core. It takes no lock that a follower could hold. No answer depends on it, only time. Returning to the normal class takes `CAP_SYS_NICE`, so a mount without that has no followers.

**With more programs than cores it must stop.** Made to go on, 24 starts at once took 11.1 s, where about 7.5 is usual. So stints earn credit for their answers and lose it when they starve a caller, and debt suspends following.
Our first rule charged for every eviction. But most come while the caller is simply computing, above all in a sealed tree, where following was then suspended for most of a run. Now only a caller that was asleep counts (`f76b1be`).

| Seconds, in turn | Followers | None |
|---|---|---|
| 24 starts at once | 7.0, 7.4, 7.5 | 7.4, 7.4, 7.7 |
| 4 starts beside 8 busy loops | 9.7, 9.2, 9.7 | 10.3, 10.3, 9.4 |

**Two traps.** A thread inherits its maker's class and core, so a follower that started the helper, or connected to Ceph, would leave those in the idle class for good. Such threads are now started early, or after `stop_following`, and a
lint forbids the usual `spawn_blocking`. And the file in `/proc` that gives a caller's core blocks while it is in `execve`, which may be waiting for a flush in that very follower's mailbox. The supervisor sends what an evicted follower has left there.

## Not built
FUSE over io_uring has a queue for each core, and this kernel also has a switch that wakes a reader on the caller's core. Both are settings of the machine, both were off, and Linux 5.14 has neither. Where a site can turn
the first on, it would replace all of this.
