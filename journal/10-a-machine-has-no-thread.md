# A machine has no thread of its own

**Problem.** One rank must answer 400,000 reads a second over many connections, give 16 synchronous clients
round trips of a few tens of microseconds, and never look dead because it is busy. The state machine takes
about a microsecond a request, so nearly all the cost is in the shell around it.

**How it was measured.** `crates/net/examples/echo.rs`: a server process whose machine computes for 1 µs and
echoes 64 bytes, over TLS on loopback, with every answer checked. A 32-core virtual machine that other work
kept between a fifth and fully busy. Alternatives ran alternately, three times each, and every run is in the
ranges. Compare within a table, not across tables.

**The design.** The obvious design has a thread per rank with I/O threads around it. That is two hand-offs a
request, and here one wake-up costs about 30 µs (a lone client's round trip is 75 µs when both ends sleep and
12 µs when neither does), so it was not built. Instead, whichever thread read a request takes the machine's
lock, runs it, lets go, and then encodes, encrypts and writes the answer: one read, one write, no hand-off.
Four changes followed from measuring that.

### 1. A runtime per thread, not one that steals work
| 4 server threads | One stealing runtime | A runtime each |
|---|---|---|
| 16 clients, requests/s | 124,000 to 152,000 | 160,000 to 231,000 |
| 16 clients, median | 95 to 118 µs | 59 to 77 µs |
| 256 clients, requests/s | 285,000 to 325,000 | 252,000 to 309,000 |

Stealing wakes a sibling whenever a thread has two tasks. It wins slightly when all threads are busy anyway,
and loses where latency counts. The daemons used it at be2458f, and `--stealing` still runs it.

A wrong guess: that tokio's stealing runtime with one worker is the same as its single-threaded one. Its queue
holds 256 tasks and the overflow is served only now and then. With 6,000 clients both gave 434,000 to 481,000
requests/s, but p99 was 161 ms with the first and 19 to 36 ms with the second, which is first in, first out.

### 2. Spin for the lock
With eight threads the first version was *slower* than with four (242,000 against 262,000). The lock gave up
spinning after about one turn's time, and each sleep then cost thirty turns.

| 512 clients, 6 server threads | No extra spins | 300 | 2,000 |
|---|---|---|---|
| Requests/s | 225,000 to 257,000 | 350,000 to 414,000 | 391,000 to 441,000 |

It now spins 1,000 times. Flat combining was not built: with the spin, threads no longer sleep for the lock.

### 3. Stay awake for 50 µs, when that has lately paid
| | Sleep at once | Vigil |
|---|---|---|
| 1 client, median | 72 to 80 µs | 12 µs |
| 1 client, per server core-second | 31,000 to 34,000 | 73,000 to 76,000 |
| 16 clients, requests/s | 271,000 to 292,000 | 408,000 to 454,000 |
| 16 clients, median | 50 to 52 µs | 31 to 36 µs |
| 16 clients, per server core-second | 81,000 to 92,000 | 103,000 to 118,000 |

We expected to buy latency with CPU time, and got both, because going to sleep costs more than the wait. A
thread keeps the vigil only while four in five of its recent waits were short, so a quiet daemon does not spin.
It does cost where each of 16 clients has a thread to itself: those clients got twice the rate, at 1.6 times
the CPU time per request. On hardware that wakes faster than this virtual machine, the gain will be smaller.

### 4. Callers that share a connection share a write
When answers come back three or more at a time, the next write waits until the thread's other ready tasks have
run. With 4 clients of 64 callers, requests per client core-second rose from 240,000–271,000 to
537,000–593,000. The rate did not change, since the machine's lock was the limit. With 4 callers a client the
median fell from about 90 µs to 70 to 78, and p99 rose from about 280 µs to about 510.

## Busy must not look dead
A queue of 6,000 ready connections is 13 ms deep on six threads, and a storm of handshakes is seconds deep on
one. So a daemon has one more thread, for its timer, its store calls, accepting, and connections to other
daemons. It shares only the machine's lock with clients, and a client holds that for at most 128 messages. A
turn with many connections to write to, such as the end of a commit, writes 16 and deals out the rest.
Checkpoints and replay run on a third pool at nice 5, and their results are delivered by the urgent thread, so
that no thread of low priority holds the lock.

## Bounds
| What | Bound | Then |
|---|---|---|
| A message | 16 MiB, buffered only as it arrives | The connection ends |
| Unsent bytes for one peer | 256 KiB | The accepting end stops reading from it |
| The same | 128 MiB; 1 GiB for all slow peers; 60 s without progress | The peer is dropped |
| Handshakes | 10 s each; half the descriptor limit, or 16,384 | The *oldest* is dropped |

Only the accepting end stops reading, or two ends could wait for each other. The oldest handshake goes, rather
than the newest waiting, or idle sockets could hold every place.

This did not hold for a machine with real data under load: see [entry 38](38-an-engine-for-a-busy-rank.md).
