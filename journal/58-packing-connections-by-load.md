# Connections are packed onto threads by their load

**Problem.** A rank at Kestrel's usual load has thousands of connections and about 16,000 requests a second. Dealt over twelve
threads, every request woke a thread that then slept again. With four ranks at 50,000 requests a second, a holder's core served
12,500 with twelve threads, 14,700 with two and 16,400 with one, which could not keep up. With 16 busy clients it was the
other way round: their number said three threads, whatever they asked of them. And a busy engine spent a sixth of its time
waking threads that were awake already, since handing a task to a tokio runtime always costs a system call.

**Options.**
1. **By the number of connections,** six to a thread ([entry 38](38-an-engine-for-a-busy-rank.md)). It cannot tell idle from busy.
2. **A reactor of our own,** with one epoll set for all threads. Not built: tokio's share of an I/O thread was about 6%, and
   clients need tokio anyway, so there would have been two ways to read a socket.
3. **By measured load** (`4fed27e`). A thread that is 80% busy sheds a few connections every 4 ms to the first one with room, and two
   threads that would be 55% busy together become one. A thread that is awake finds its writes in a mailbox.

**Choice: 3.** It was measured together with the changes of entries [59](59-commit-when-someone-waits.md) and
[60](60-what-deleting-costs.md), and a walk of a cached path under one lock. Thousands of requests a second, on RADOS and 32 quiet cores, in turn:

| | Before (`915ddd4`) | After (`1c93d65`) |
|---|---|---|
| Creates, 16 clients | 46.7, 55.4, 44.4 | 64.5, 79.1, 67.5 |
| Stats, 16 clients | 63.6, 67.0, 61.4 | 119.1, 123.9, 129.2 |
| Unlinks, 16 clients | 23.2, 22.8, 21.7 | 61.3, 79.3, 57.2 |
| Per holder core-second, in those | 15.3, 15.5, 14.2 | 21.7, 24.4, 20.4 |
| Safe changes, 1,000 clients | 52.6, 56.3, 49.3 | 51.1, 56.3, 49.6 |
| Reads, 1,000 clients | 167, 167, 150 | **144, 170, 141** |
| `pipeline` on one rank, 512 clients | 124, 116, 101 | **125, 86, 104** |
| Cores that the holder used for the safe changes and reads | 4.9, 5.0, 4.8 | 4.2, 4.3, 4.2 |

**What it did not buy.** A saturated rank is no faster, and its reads may be a little slower. I had believed entry 38, that the
kernel was the bottleneck. It is most of the CPU time, but the limit is the engine, and over half of the engine's time in a read goes
to cache misses: the row, the capability, the read grant and the session are each somewhere else in memory. It costs about 6 µs a read and
18 µs a safe change there. Fetching ahead for a whole batch would overlap only the first miss of each chain, which the profile put at
an eighth of the time, so it was not built.

**Tried, with nothing to show** beyond a noise of 25%: a vigil of 160 µs, shedding at 55%, Reno
in place of BBR, and handing each thread a turn's writes at once (`943b12a`, kept because it also drops a shared count).

**One unit of code generation** for each crate makes the release build take 139 s instead of 96. It was kept: a saturated rank served 217, 206 and 216 thousand reads
a second against 190, 207 and 192, and 62, 62 and 64 thousand safe changes against 62, 59 and 58. Those runs were on another machine than the table's.

**Being polite was the worst thing on a crowded machine.** A thread that watched for work offered its core between looks. With a busy loop on every
core it then lost a whole time slice, with all its clients waiting. On 16 such cores and the local store, two runs each, in thousands a second:

| | Creates | Unlinks |
|---|---|---|
| The engine always yields (`915ddd4`) | 3.9, 4.4 | 1.8, 1.8 |
| Watching stops for a while once it has lost the core | 15.6, 17.3 | 19.7, 19.1 |
| The same, and the engine and I/O threads never yield (kept) | 29.6, 22.4 | 24.8, 28.3 |

On idle cores the last two could not be told apart. I had tested only on idle cores until a mount's figures on a busy node made me look.

**A puzzle solved.** `pipeline` had served 20,000 requests per holder core-second on a busy machine and 8,500 on a quiet one. With few
clients, appends follow each other as fast as the store allows, and librados and the thread that drives it took 40% of the holders'
time. So a faster store means more CPU a request. That figure means something only at a fixed, high rate.
