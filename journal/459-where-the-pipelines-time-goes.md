# 459. Where the pipeline's time goes

**Every target is missed.** By default the pipeline takes 2.2 times a local disk's time, from 3.3, and the goal is 1.5.

`examples/variant-calling/measure --work pipeline --work starts --work walks`, on RADOS, with release builds of `bec01b4e` and `44b66dd4`, in turn, three times.
The machine had 32 cores and nothing else to do. Two variants ran at once, on 16 cores each. A ratio is to the disk's time in the same round. At `44b66dd4` the default was what is now `-o noacl`, and today's default was `-o acl`.

| | Pipeline, s | × disk | Million trips | Mounts' CPU, s | Eight warm starts, s | × disk |
|---|---|---|---|---|---|---|
| Disk | 48.4, 46.2, 54.5 | | | | 1.24, 1.25, 1.40 | |
| `bec01b4e` | 160.9, 155.0, 180.9 | 3.3, 3.4, 3.3 | 15.7 | 513, 492, 578 | 7.33, 6.61, 7.76 | 5.9, 5.3, 5.5 |
| **Default:** pollers and stored answers | 106.5, 110.5, 115.5 | 2.2, 2.4, 2.1 | 15.4 | 311, 331, 346 | 3.35, 3.43, 3.61 | 2.7, 2.7, 2.6 |
| `-o noacl` | 88.7, 91.8, 95.4 | 1.8, 2.0, 1.8 | 9.1 | 231, 239, 237 | 2.65, 2.66, 3.21 | 2.1, 2.1, 2.3 |
| That, with a list on every inode (local store) | | | | | 2.93, 3.64, 3.43 | 2.4, 2.9, 2.5 |
| MooseFS, with its stale caches | 91.0, 88.6, 97.9 | 1.9, 1.9, 1.8 | | | | |
| Goal | | 1.5 | | A third | | 1.8 |

So leaving the second trip out gains 19 s by itself. Stored answers were not timed apart from the pollers on a quiet machine. At a load of 100, with followers, four starts took 6.8 to 7.0 s without them and 6.9 to 7.4 with them, which shows no gain.

## Phases, computing and waiting
Medians, in seconds.

| | Disk | `bec01b4e` | Default | `-o noacl` | MooseFS |
|---|---|---|---|---|---|
| To the end of the first job, with cold starts | 1.7 | 11.9 | 9.2 | 7.9 | 5.7 |
| The other 129 jobs | 45 | 147 | 100 | 82 | 83 |
| After the last job | 1.3 | 1.5 | 1.4 | 1.5 | 2.3 |
| The jobs' own code | 165 | 262 | 229 | 217 | 216 |
| The jobs in the kernel | 22 | 125 | 108 | 78 | 61 |
| The mounts | | 513 | 331 | 237 | |
| Idle, waiting or in the servers, of 16 cores | 587 | 1,674 | 1,100 | 937 | |

Only 22,000 to 24,000 trips become requests to a rank, so the servers are not the limit. By default a trip costs the mount 21 µs and its caller 6.

**The limit** is the trips, one for each step of a path. A server that does nothing takes 6.6 µs a trip, caller and server together, if its readers are in an idle scheduling group, which ours are not (journal 452).
That would be 102 processor seconds by default, and 60 with `-o noacl`, against the 417 and 293 that the table shows beyond the disk's kernel time.

## What is left in the mount
Shares of its samples during four warm starts with no second trip, in one run on a very busy machine.

| | Per cent |
|---|---|
| The readers' loop, replies, yielding and finding callers' cores | About 80 |
| The fast path | 8, of which 2.3 is the look at a top that all may write to, and 2.1 is `capget` |
| Look-ups, openings, listings and closes, without their replies | About 9 |
| Of all that, under the client's lock | About 5 |

**So stored answers for look-ups, openings, listings and closes were not built.** They keep their bookkeeping whatever answers them, and could save about 3%. They, and a file's attributes, still take the client's lock.
I also kept the look at a sticky top. Without it, a rename of one's own busy directory there would use up the kernel's one repeat.

## Walks of a tree of hard links
5,769 names, from a node that has not seen them. Only `-o noacl` was timed. `bec01b4e`'s third run was cut off by a time limit.

| | Disk | `bec01b4e` | `-o noacl` | Trips | Requests |
|---|---|---|---|---|---|
| `ls -lR` | 0.07 | 10.2, 11.4 | 5.6, 6.3, 6.4 | 393,000 to 220,000 | 3,340 |
| `du` | 0.03 | 3.2, 3.2 | 2.4, 2.4, 2.8 | 32,000 to 25,000 | 3,270 |
| `find` | 0.02 | 0.97, 0.96 | 0.66, 0.60, 0.66 | 12,000 to 9,300 | 750 |

The goal was a third. `ls` takes 38 trips a name. `du` waits for about four requests in each directory, and I guessed that those were the misses before a page of counts is asked for.
Asking at the first miss during a scan changed nothing: 2,652 requests against 2,650. Nor did asking so after any directory had earned a page ([the patch](459-pages-of-counts-on-trust.patch)): 2,653. I did not find out why.
