# 112. Checking the fixes for contents, bounds and shared nodes

The fixes were written on a machine with a load of 100 to 290, where no limit on waiting means anything. So they were then checked on idle machines of 8 cores, with test builds and the local store.
There chaos skipped the faults that need RADOS or a packet filter: those of OSDs, a slow or full store, partitions and clock jumps. **Only two long runs had those,** on a busy machine.

## What it found
| Found by | Defect | State |
|---|---|---|
| Contents seed 1,019,113 | A replayed truncation scanned cold blocks, ran out of its allowance, and so ran as a new change with a new time | Mended: a replay stays one |
| 1,078,446 | A read of the client's own uncommitted blocks gave EIO, when their session had ended and the client had not heard | Mended: the retry commits first |
| 1,082,421 | An eviction by hand was only in the holder's memory while it waited for the client's lease, so a successor let the client stay | Mended: it is journaled |
| Chaos seeds 13 and 15 | `close` succeeded after `fsync` had failed | Mended, at the second try. My first mend covered a loss elsewhere on the rank, and not another opening's loss in the same file. It made the two judges disagree: see [36](36-tests-that-were-changed.md) |
| Chaos seed 14 | A reader missed a record that its own mount had appended. The size at its `open` counted buffered appends, and other clients' were then placed before them | Mended: `open` places them first |
| Chaos seed 13 | An evicted mount was told of a lock that it had already lost, and read under it. Its write was refused | Mended: the read fails too. The lock call itself was mended [later](122-who-hears-of-a-loss.md) |
| **Chaos seed 58** | After an eviction had lost a mount's last early replies, a job's `fsync` of its directory succeeded. A rank's loss is reported to one sync only, and another job's `fsync` on that mount had got EIO 17 ms before | Mended later: [122](122-who-hears-of-a-loss.md) |
| **Contents seed 5,715,508** | A killed job's append landed after another client's later truncation. The commit was built on early replies, waited unsent through an eviction that took those back, and went out in the new session naming a version that had been given out again | **Open.** Such a commit should be tied to the session of the replies that it rests on, and be built again if that ends |
| **Hostile seed 4,844,750** | A rank charged a credential 196,870 bytes, where the tiny limits allow 196,608 | **Open.** Results are charged only after their requests are let in, and some sessions held three times their limit of requests, which I did not explain. My first guess, one large answer, was wrong: mending that changed no line of the trace |

The mends of the first two and of `fsync` have no scripted test. Their seeds, and the judges, are all that guards them.

## The simulator
| Jobs | Commit | Seeds that passed |
|---|---|---|
| `contents` | `3cca986` | All but 21 of about 85,000. [81](81-contents-in-the-simulator.md) has most of the causes |
| `contents` | `2af8aa4` | 100,000 of 100,000 |
| `contents` | `08d9c23` | 99,999 of 100,000 |
| `sealing`, `zombies` | `2af8aa4` | 20,000 of 20,000, each |
| `store-limits` | `eb17d2d` | 100,000 of 100,000 |
| `mixed` | `eb17d2d` | 40,000 of 40,000 |
| `hostile` | `eb17d2d` | 99,999 of 100,000 |
| `large` | `3cca986` | 30,000 of 30,000 |

Two to three of the 109 rare branches were not reached by a run of `mixed` or `store-limits`, and 29 by one of `hostile`.

## Real processes
**Chaos,** 120 s each. A seed does not fix the timing, so a clean repeat is no proof of a mend.

| Commit | Seeds | Failed |
|---|---|---|
| Before `2af8aa4` | 11, 12, 13 | 13, as above |
| `eb17d2d` | 13, 14, 15 | All three, as above. In 13 a bystander's `close` also took **278 ms,** for a reason that I did not trace |
| `497481e` | 13 three times, 21, 28, 29, 31, 38, 39 | One of 13, by the read under a lost lock |
| `e9d205e` | 13, 14, 16, 17, 18 | 16: a bystander's `fsync` took 286 ms |
| `08d9c23` | 13 three times, 41, 48, 49, 51, 58, 59, 61; 68 and 69 were cut short with no result | **58,** as above, with bystanders' waits of up to 411 ms. In one of 13 a bystander's `close` took **8.6 s,** beginning a second after a holder was killed. I traced none of these waits |
| `08d9c23`, on RADOS with every fault, side by side and beside two other tests | 71, 72 | **Both,** by 13 and 25 bystanders' waits of up to 1.9 s. In 71 `status` also said healthy while a rename had waited 10 s through several short faults. No answer was wrong |

| Check | Result |
|---|---|
| Removing 1,000 files of 100 GiB, their rows only | Freed in 423 s, and a bystander's slowest safe create took 91 ms. Before the purge's steps were shortened it took 255 ms |
| SIGKILL of a job with 1,000 open outputs, three runs each | Gone in 0.45 to 0.58 s with every server down, and 0.66 to 0.77 s with every monitor down. All outputs were kept. With the store down it was measured only on the loaded machine: 0.41 and 1.09 s |
| An hour of mixed load on two mounts, at `43618df` | The mounts peaked at 1,190 and 906 MiB, of a documented 2 GiB. All 288 rounds of work checked out |
| An hour of the hostile client, at `ccff7a6` with bounded pools of threads | **Fails two limits.** In 288 million messages there was no takeover and nothing outside the path was touched. But 2,047 of 11.8 million bystanders' calls took over 250 ms, the longest 461 ms; those that I looked at were renames. The attacker shared the 8 cores, and the servers waited for one 2.6 times as long as they ran. A server grew by 2,541 MiB, of 2,048 allowed. Half of its resident memory was in huge pages, which mounts turn off and servers do not |
| Following a log that the same mount and another append to | 1 of 998 reads had a NUL or a line twice. It was 6 of 2,308 before the mend in [105](105-reviewing-contents.md) |
| `bench imports --seal`, one run each, with servers and clients on the same 8 cores | 3,000 cold clients start in 3.5 s, and **12,000 in 26.1 s,** against a goal of 5. The monitors used more of the processor than the holder did, which is the first thing to look at |

## The suite on an overloaded machine
At a load near 290, two tests failed once, at `eb17d2d`. In `opposed_directory_moves_…` one mover never won. In `long_waits` the client that returns after 40 s lost its early replies, as it would if the load had made it 5 s late.
I changed neither. Both then passed six times of six on another machine, and in each run of the suite since.

One run of xfstests dropped the machine's caches and changed its dirty ratios for a moment, before `/proc/sys` was made read-only for it. No figure in this entry was taken on that machine meanwhile.
