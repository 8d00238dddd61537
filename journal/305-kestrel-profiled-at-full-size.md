# 305. `kestrel` profiled at full size

**The problem.** After [readers](260-readers-for-everybody.md) and [prefetching](261-the-roofline-of-a-request.md), `kestrel` on one machine was no faster than `44879182`. All its profiles had been of small runs on loaded cores.
**It is still no faster.** This entry says where the time goes, and what was tried.

## The profile
32 idle cores, RADOS on the machine's disk, release builds with 16 units of code generation and frame pointers, `kestrel --store rados --faults 0 --seconds 10`, three times in turn.
`44879182` served 125, 128 and 132 thousand requests a second. `5a48fb40` served 115 (while profiled), 126 and 132.

| Share of all 32 cores, in 3 s of `5a48fb40` | % | Of that |
|---|---|---|
| The generator | 26 | Sending 6, receiving 2, the client's machine and cache most of the rest |
| Servers' threads for clients | 21 | The ranks' turns 7, sending 5, readers 2, receiving and waiting 3 |
| **Idle** | 19 | |
| OSDs, and Ceph's messengers at both ends | 19 | |
| Servers' threads for peers and the store | 7 | Turns 2, sending 1.5 |
| Engines | 3.4 | Queries 1.2, taking messages in 0.6, posting rows for readers 0.3 |
| Servers' handshakes | 1.5 | |

A request takes 2.6 segments with data, 1.6 without, and 1.6 switches of thread. The rest is flat.

**The roofline.** A request costs the whole machine 200 to 220 µs, so even with no idle core it would serve 160,000. For 250,000 it may cost 128. The generator and the OSDs take 110 by themselves.
So on one machine the goal needs holders that are nearly free, or a cheaper generator and store as well.

**Three things that we had believed were wrong.**
- *That the busiest rank's engine is the limit on one machine.* On the local store and 8 cores, with its generator beside it, one rank served 3,500 clients at 67,000 to 77,000 requests a second. Its share of Kestrel's load is 74,000. Readers answered 44 to 51% of its queries.
  With RADOS, four ranks on those cores served 31,000 in all, though beside far more load. So it is probably the store, on shared cores, that holds `kestrel` back, and why a fifth of the machine idles: each job waits for it several times in a step.
- *That changes are late because intents idle out.* At the full rate, with a median of 2 ms for a read, 24% are still late for want of an intent. Keeping intents three times as long moved 28% to 27%.
  Two of a job's five changes link and unlink a reference that all jobs share, and those earn no intent, on purpose: one dead job could otherwise lock the reference.
- *That a request has one cost.* The same run of 600 clients cost the holder 53 µs while its cores were short, and 94 while it kept up. Nearly half is the price of sleeping and waking for each message.

**The standbys' doubling** was not traced to the end. They cost 5.5 µs with two ranks whose clients had all their connections, which is what they used to cost with sixteen, and 9.5 to 11 at full size.
There, handshakes are still going on 20 s into the run, as roaming jobs meet new ranks and dial [spares](236-spare-connections-and-map-updates.md). They take all servers about 4 µs a request. It is 2% of the machine.

## What was tried
Branch `trial-kestrel-switches` has each behind a variable of the environment. One run each, optimised without link-time optimisation, on 8 cores of their own while the rest of the machine had a load of 115 to 140. Differences under a tenth mean nothing.

| `kestrel --ranks 1 --clients 3500 --rate 74000`, local store | Served | Holder's µs | Bare ACKs a request | Queries by readers |
|---|---|---|---|---|
| As it was | 66,800 | 49.1 | 0.76 | 44% |
| A loaded rank counts new directories over 3 s and not 1, so that more sessions roam | 74,000 | 45.0 | 0.67 | 51% |
| That, and intents last 6 s and not 2. The rows below have both | 69,700 | 48.9 | 0.75 | 48% |
| Huge pages | 76,700 | 44.6 | 0.54 | 51% |
| `TCP_QUICKACK` off before each send | 72,200 | 46.1 | 0.51 | 49% |
| A board four times as large | 72,800 | 45.2 | 0.69 | 50% |
| Threads nap for 300 µs before they sleep | 72,300 | 46.2 | 0.62 | 51% |

- **None is clear of the noise, so none was kept.** The first two also let a dead client block more after a takeover.
- `TCP_QUICKACK` does save packets. With 600 clients on three shared cores that kept up, a request took 3.06 segments and not 3.30. But more acknowledgements then need a timer (0.35 and not 0.27), and each send a second system call. A client that pauses for over 40 ms must acknowledge by itself in any case.
- With no spinning, 600 clients on short cores cost 49 µs against 53, which is noise too.
- **A gap of 8 ms after each append of eight records or more** seemed to pay. With four ranks, 3,000 clients and RADOS on 8 cores, it gave 38,500 requests a second against 30,600, and the OSDs cost 53 µs against 81. That is one pair of runs, beside a load of 2,000.
  At full size it gained nothing (below), and it adds up to 8 ms to each sync and each link between ranks.

## What was kept
| Change | What it gains by itself |
|---|---|
| Names are cloned, and keys built, in one piece | Too little to time. Copying byte by byte was 1.7% of an engine's profile |
| Capabilities are counted in the round of upkeep, and not for each beacon | With 50,000 sessions, the longest turn took 1.3 and 1.4 ms, against 1.6 and 1.8, at the first level of optimisation. The metric is now up to a round old |

Hashing names is 1.4% of an engine's time and decoding inodes 2.7%, so doing each only once could gain 2%. That was not built.

## The last comparison
As the first, but without frame pointers. No answer was wrong. [The guide](../docs/benchmarks.md#the-servers) has `saturation`.

| `kestrel` | Thousands a second | µs a request: holders | Generator | OSDs | Standbys |
|---|---|---|---|---|---|
| `a428e2f` | 151, 159, 162 | 71 to 76 | 54 to 58 | 30 to 31 | 2 |
| `44879182` | 133, 132, 142 | 79 to 83 | 61 to 63 | 40 to 46 | 5 |
| `60721188` | 130, 134, 132 | 79 to 80 | 63 to 65 | 44 to 45 | 9.5 |
| The trial's gap between appends, once | 135 | 80 | 64 | 42 | 9.5 |
| That, with longer roaming, huge pages, `TCP_QUICKACK` off and naps, once | 135 | 76 | 66 | 43 | 10 |

So even together the trials gain nothing here. Probably an append already takes longer than the gap.
**The first version is a fifth faster.** The largest difference is in the OSDs' time. It was not traced; the second write that now follows each append, for the bookmark, is the first thing to try.

## How the goals stand
| Goal | Figure | Cause | Attempts |
|---|---|---|---|
| `kestrel` serves twice as much, at under 30 µs of the holders' time | **Missed:** 130 to 134 thousand against 132 to 142, at 80 µs | A packet and a wake-up for each message; the generator and the OSDs on the same cores | Those above, and [226](226-readers.md), [227](227-a-leaner-path.md), 260 and 261 |
| At half that rate, a p99 of 5 ms for reads and 25 for safe replies | **Missed:** offered 125,000, it served 114,000 and fell behind, so both were 8 s. One run | Not traced. Probably each job waits too long for the store | The same |
| One rank serves 500,000 reads a second | Met: 510, 547 and 560 thousand. Nothing here explains why [earlier runs](260-readers-for-everybody.md#on-32-idle-cores) gave as little as 345 |  | Readers, prefetching |
| And makes 100,000 changes safe | **Missed:** 37 to 40 thousand changes, in 48 to 52 thousand requests | One thread makes every change. Of its time, 24% goes to recording and answering it, 15% to prefetching and 12% to the operation | [262](262-no-early-reply-before-a-sync.md), prefetching |
| With 50,000 sessions, no turn takes over 2 ms | 1.4 ms while idle. **2.6 ms** for one turn in two minutes with two purges, and 1.6 for the next longest | That turn was not traced. Only without sockets, since a process here may have 20,000. A checkpoint's copy of the ledger is still not timed | [240](240-upkeep-for-a-crowd.md), and the count of capabilities |
| Upkeep is under 5% of all messages | 50,000 resting sessions send 3,330 a second, which is under 5% from 64,000 requests a second on. 3,500 busy ones sent 2.3 for each 100 requests. **7** when four ranks were far behind | Leases lapse while answers are late | 240 |
| No takeover is slower, and the checks pass | Nothing that was kept touches a takeover; [311](311-how-the-goals-for-deaths-stand.md) has their times. The simulator's 551 tests pass | | |
