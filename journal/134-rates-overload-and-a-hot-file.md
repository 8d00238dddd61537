# 134. One rank's rates, overload, and a hot file

**The goals were missed, and safe changes became slower.** On 32 idle cores with RADOS, in turn: `65a4c5f`, from before this round, and `bcfe7ca`, which also has witnesses, intents and every check added since. Thousands:

| | Goal | `65a4c5f` | `bcfe7ca` |
|---|---|---|---|
| `saturation --clients 1000`: safe changes a second | 100 | 41, 49, 52 | **36, 32, 39** |
| Reads served a second | 400 | 120, 129, 106 | 116, 126, 133 |
| `kestrel`: requests a second | | 161, 156, 148 | 149, 129, 150 |
| Per core-second of the holders | twice | 14.8, 14.9, 14.5 | **12.9, 12.1, 13.2** |
| Per core-second of all daemons | twice | 10.1, 9.9, 9.7 | **8.7, 8.6, 8.8** |

## What the profile said
The engine's thread is the limit, and its profile is flat: cache misses, as in [58](58-packing-connections-by-load.md). Two things stood out.

| Found | Change |
|---|---|
| Every `fsync` sent a `Flush` for a record that the rank was about to write anyway | An early reply says when that is so, and the client then only waits (`b643df5`) |
| Purging scanned for the chunks of files that had none. It was 30% of the engine's time in the stage of reads | It no longer does |

On 8 cores the two took changes from 27-28 to 31-33 thousand a second, and reads from 52 to 59 thousand. Turning witnesses off there made no difference that I could see (29, against 27 to 30).

On a busy machine of 32 cores, a safe change cost the engine 8 to 10 µs in an older build, and 12 to 18 now; without witnesses, 13 to 14. No one function has the difference. Intents and the conflict rule are about 0.5 µs.
With huge pages it was 13.5 to 14.2, against 15 to 18 in turn, so [doing without them](131-the-hostile-hour.md) costs about a seventh here, although it cost nothing on 8 cores.

**The cost goes with the number of connections, more than of requests.** When a few connections each keep many requests open, the engine on 8 cores, with its old long turns, did 110,000 changes and 180,000 reads a second.
`saturation` has 1,000 connections with one request each, so each request pays for its own packets, and finds its session cold. I built no design that changes this.

## Overload
`bench overload` is new. It runs modest clients, with one request open each, and then adds greedy ones. With `--clients 500` on 8 cores:

| | Before | A turn takes in more than it works off |
|---|---|---|
| What a greedy client gets, in modest clients: reads | 240 | 22 |
| Changes | 260 | 61 to 69 |
| A modest client's median wait, ms | 150 to 240 | 9 for reads, 31 to 34 for changes |
| Thousands of changes a second under overload | 104 to 110 | 71 to 87; 29 to 33 without the greedy |
| Reads | 177 to 186 | 121 to 126; 75 to 82 without the greedy |

The rank's queue was fair all along, but empty: it worked off all that a turn took in, so the backlog stood in the driver's channel, where whoever sends most is served most (`8a79b8d`).
I then halved both the turn and its intake (`50bf66c`). In two runs at `75e7b17`:

| | Without the greedy | With them | What the modest kept of their rate |
|---|---|---|---|
| Thousands of changes served a second | 31.6, 30.7 | 53.2, 47.1 | 95%, 88% |
| Reads | 86, 83 | 108, 102 | 84%, 85% |

So goodput does not fall, and it is the greedy who wait, for 1 to 2.5 s at the 99th percentile. **The price is the peak,** which is half of what it was for changes, and under two thirds for reads.

[Entry 63](63-waits-with-no-fault.md)'s pauses of 1.6 s were not looked into.

## A hot file
`bench hot-file` has 1,000 clients on 16 ranks link and unlink one file. For comparison they each use a file of their own, which takes two commits and not three. Thousands of operations a second:

| | One file | A file each |
|---|---|---|
| 32 cores, RADOS | 18.4, 16.7, 24.0 | 21.8, 35.0, 36.4 |
| 8 cores, the local store, once | 32.9 | 32.6 |

So where a commit is slow, the third is probably part of the limit. The hot file also takes 1.5 requests for an operation, and I did not take the two apart. **The third commit is still there.**
To remove it without showing [a count that is then undone](42-counts-across-ranks.md), the file's rank would have to be the one that decides.
