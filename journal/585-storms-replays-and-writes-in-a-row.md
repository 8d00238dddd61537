# 585. Storms, replays and writes in a row: the last tuning

| Goal | Figure | |
|---|---|---|
| A step waits for 12 writes in a row or fewer | 10.9 to 11.6 | Met |
| A takeover waits for 8 | 8.1 at the median, 6.6 to 9.7 | About met |
| `storm` stalls for 1.5 s | 2.2 and 2.6 | **Missed** |
| `worst-day` stalls for 8 s | Not measured. It was 16.4 on `bec01b4e` | **Missed** |

## A storm's hellos waited for turns, and not for work
**Problem.** In `storm` the rank was active after 0.6 s, but the last capabilities came back only after [2.2 to 3.1](526-the-writes-of-a-takeover.md). Earlier attempts made each list cheaper to take in.

**Cause.** A server gives its rank 256 KiB of waiting hellos in each turn, which is 16 clients. Once the rank is active, each turn also serves those that are back, and takes about 6 ms. The last of 6,000 clients waits for 375 turns, and so does every change under its read grants.

**Choice.** While more than 128 inherited sessions are absent, the slice is 2 MiB. At other times it stays small, since any client can fill the backlog, and a long turn delays everybody.

Release builds without LTO, on 32 cores, with the local store in memory and [G2602](bug-G2602-pauses-on-saturated-cores.md) mended. One run each:

| Slice | All back, s | Stall, s | Turns until then | Taking hellos in, s | The machine's host |
|---|---|---|---|---|---|
| 256 KiB | Its set-up did not end in 150 s | | | | Took away about half of the cores |
| 2 MiB | 1.5 | 2.59 | 74 | 0.74 | The same, for some of the run at least |
| 16 MiB | 1.0 | 2.21 | 96 | 0.59 | Quiet |

**So there is no pair of old and new,** and the gain in the stall is not shown: the old slice gave 2.5 to 3.7 s on another day. That all are back sooner follows from the turns.
16 MiB was not kept, because after a cold replay, when every hello is waiting, it would make turns of 100 ms.

**What is left.** The longest call ends 1.1 to 1.2 s after the last client is back. All 6,000 are then behind their rate, so each request queues behind thousands. I did not trace which call that is. My guess is a link to a popular file, which takes several requests.
Taking the hellos in costs 100 µs for each, or 0.6 s in all, on the rank's one thread.

On six cores of a busy machine the set-up never ended, with 6,000 clients or with 1,000.

## The replay waited for memory
A profile of the replay's threads had 31% in building the sorted run, nearly all of it on two loads. In the order of their keys, rows are scattered over a segment of 16 MiB, and so are their places in the list.
Both are now asked for some rows ahead (`database/src/memory/sort.rs`).

| One journal of 131 MiB, replayed 14 times by each build in turn. The tests' builds, on a busy machine | Processor time of the replay's threads, s |
|---|---|
| Before | 2.37 to 2.65, median 2.55 |
| After | 2.11 to 2.44, median 2.20 |

The new one was quicker in all 14 pairs.

I also guessed that looking through hundreds of runs is what makes the journal slow to fill. With 247 MiB of journal, look-ups had under 1% of a profile, so I left that.

**`worst-day` was not run.** It needs a quarter of an hour of 20 idle cores to fill its journal, and no machine had that to spare. Both changes bear on it, but 14% of its 10.3 s of replay does not reach the goal by itself.

## Writes in a row, after G2682
On busy cores, writes of 20 ms are lost in the noise: the usual measure gave 20.4 for a step, and 12.3 half an hour later. So I made them slower. The new build is a release of `968c2e3c` with G2602 mended, on six cores of a busy machine.

| | `bec01b4e` | Now |
|---|---|---|
| A step of `kestrel --ranks 8 --spread 8 --clients 64 --rate 0`, in writes of 80 ms | 18.6 | 11.5, 11.6, 10.9 |
| The stall of `silent --ranks 2 --clients 100 --rate 1000` with writes of 100 ms, in seven faults, s | 2.77 to 3.23, median 2.99 | 1.84 to 2.15, median 1.99 |
| The same with an instant store | | 0.96 to 1.43, median 1.18 |
| The medians less that 1.18, in writes | 18.1 | 8.1 |
| The stall with 200 clients, 4,000 a second and writes of 40 ms, s | | 1.34 to 1.64 in six faults |

A step was [9.8 writes](525-nobody-waits-for-anothers-link.md) before [G2682](bug-G2682-a-count-lags-after-its-commit.md) was mended, on a quiet machine. So that mend costs between one and two, unless the load does.

## Other checks of scale
| On six cores of a busy machine | Result |
|---|---|
| A purge of 100,000 files, and an import of 5,000, after a client has died | Each ended in 50 s, before the second death |
| A node's locks while an unrelated rank is dead | No wait over 2 s, twice |
| A listing while 4,000 clients create in its directory. The goal is 25,000 names a second | **21,900.** In two more tries the load had made too few names to judge by |
