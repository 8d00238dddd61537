# Who runs the rank: any thread, or one

**Problem.** [Entry 10](10-a-machine-has-no-thread.md) let whichever thread had a request run the machine under a lock, and
with an echo machine that gave 450,000 requests a second. The real rank gave 24,000 changes and 70,000 reads. The profile
was flat. The echo machine had no data, and the rank's moved to another core with every request: about 40 µs a change under
the lock, where the same code needs about 9 µs on one warm thread.

**Options.**
1. **Any thread, under a lock** (up to `90870dc`).
2. **One thread with a queue,** and I/O threads around it, as the starting design has it. Two more hand-offs a request.
3. **Both** (`e59aa0f`): the first until the lock is held half the time, then the second until the queue has been dry for 100 µs.
   The second alone was not kept apart: a rank that is not busy would pay the hand-offs for nothing.
4. **A rank sharded over cores.** [Below](#shards).

RADOS with three copies, a quiet 32-core machine, three alternating runs each, in thousands of requests a second. The
later runs lost CPU time to the host.

| | Any thread (`0888c38`) | Both |
|---|---|---|
| Safe changes, 1,000 clients | 24.6, 23.8, 20.6 | 59.5, 44.6, 47.2 |
| Reads, 1,000 clients | 70.5, 68.5, 56.9 | 196.8, 119.8, 145.4 |
| Creates, 16 clients | 26.2, 25.2, 18.3 | 28.4, 26.6, 20.5 |
| Stats, 16 clients | 67.9, 65.2, 41.1 | **51.1, 38.2, 35.0** |

The second column also has the row tags of entry 37, link-time optimisation, and twelve I/O threads instead of six.

**What it cost.** Sixteen clients got slower. They were spread over twelve threads, each of which slept between requests,
and a wake-up on these virtual machines costs more than the request. So connections are now packed six to a thread until all
threads are in use (`8845011`). Single runs on a busy machine, with 1, 4, 8 and 16 to a thread: 85, 110, 158 and 54 thousand stats a second.

**What failed.** At first the engine woke each connection's thread itself, which took 17 to 19% of its time. For a large batch it now
wakes one thread, which wakes the others. Turning off the allocator's purging seemed to gain a third once, and nothing when repeated.

Three quarters of a busy holder's CPU time is in its I/O threads, mostly sending on sockets and waking their readers, so I took the kernel for the
bottleneck. [Entry 58](58-packing-connections-by-load.md) corrects that, and replaces the packing.

## Shards
Shards that share nothing need a journal each and transactions between them, and that is what ranks are. So the sharded design was built from
ranks (`1c93d65`, removed in `c1e0772`): six on one machine, each a single thread with its own connections and no hand-off, with one
subtree's directories dealt among them by hash. Shards that share one journal and one table under locks were not built; the nearest thing is option 1.

RADOS, 32 quiet cores, both designs in each run, in thousands of requests a second. The host took CPU time from the second run.

| | One engine | Six shards |
|---|---|---|
| Safe changes, 1,000 clients | 51, 56, 50 | 72, 40, 60 |
| Reads, 1,000 clients | 144, 170, 141 | 193, 129, 164 |
| Creates, 16 clients with a directory each | 65, 79, 68 | 110, 80, 69 |
| Creates, 16 clients in one directory | not in these runs | 26, 16, 23 |
| `pipeline`, 512 clients | 125, 86, 104 | 115, 67, 90 |
| The same, per core-second of the whole cluster | 23.0, 16.1, 19.6 | 10.7, 8.4, 8.9 |
| The same, p99 of changes in ms | 26, 40, 31 | 51, 100, 70 |

**Choice: one engine.** Shards win by a sixth or so where every client keeps to its own directory. On the realistic mix they are slower and use
twice the CPU, since links cross shards and six journals make several times the appends, and a hot directory gets one thread for everything. Whoever has the first
kind of load can still have shards: more ranks, and `rankfs spread`.

## A flood deposed a healthy holder
The test of a flooding client failed once, on a busy machine: the holder "fell silent". A turn ran up to 1,024 tasks, on the
assumption that each takes microseconds, and the flood's were listings of 1,024 names. So one turn outlasted the monitors'
patience, and every other client queued behind it. A turn is now bounded by the rows that it touches, and sessions take turns.
The simulator could not have seen it, because there a turn takes no time.
