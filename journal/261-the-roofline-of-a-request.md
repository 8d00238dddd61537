# 261. The roofline of a request, and prefetching

**The problem.** [Journal 227](227-a-leaner-path.md) left a flat profile, in which nearly every function's time is its first touch of something. The goal of 30 µs a request in `kestrel` **is still missed.**

## The roofline
Random reads on one core of this virtual machine, with a load of about 130:

| ns a read | Each waits for the last | Eight at once |
|---|---|---|
| In 16 MiB; with huge pages | 267; 166 | 36; 31 |
| In 256 MiB; with huge pages | 472; 253 | 65; 35 |

Under that load a look-up in `saturation` cost the holder 57 µs, of which one send, one receive and the wait were 18. In `kestrel` the kernel took 36 µs of 119, the rank 46, and TLS about 11.
So the kernel alone is near a third, and **no work in our code can gain more than three times** while each request has packets of its own. My guess was that the rest is about 200 misses in a row, and that overlapping them would save a third.

## What was built
- A connection's state, with its TLS, is one allocation, and is prefetched before the system call that reads it. So is a client's machine.
- The tables of capabilities and of posted rows are probed linearly, and a slot can be prefetched without the lock. No library's table shows where a key would be.
- A batch of changes goes through stages, each of which takes one step along every chain of pointers.
- A `Release` waits for the thread's other tasks, and so shares the next request's packet.

## How it was measured
Runs in turn differed by 15% or more for no reason, and so did runs side by side on the same cores. The first of those said that all this made things slower.
So a trial build switched one part off at random every 60 ms, in all processes at once, and counted requests and processor time for each setting. A switch that could make no difference still showed 3 to 9%.
These are one run each, optimised without link-time optimisation, on the local store and three cores, at a load of 120 to 140.

| µs a request: holder, of that in turns, generator | `kestrel` | Safe changes | Reads |
|---|---|---|---|
| All on | 84, 39, 55 | 83, 34, 71 | 35, 7.5, 45 |
| No prefetching at all | 88, 39, 61 | 83, 38, 78 | 36, 7.1, 43 |
| None for batches | 84, 37, 57 | 92, 40, 76 | 33, 6.6, 44 |
| None for connections | 89, 41, 59 | 91, 39, 79 | 36, 7.0, 44 |
| A packet for each `Release` | | | 36, 6.9, 45 |
| Threads nap for 400 µs before they sleep (not kept) | 88, 40, 55 | | |

**The guess was wrong.** Prefetching gains about 5%, and perhaps a tenth of the rank's time for changes. The instruction itself became 6 to 8% of the profile, probably because each new page needs a nested walk of the page tables.
For queries the stages cost what they saved, so they now cover only changes. With huge pages the holder's share of the time fell by 0 to 18% in five pairs of runs, and they stay [a setting](227-a-leaner-path.md).

## All of journals 260 to 262 together
One run each on RADOS and eight cores of their own, while the rest of the machine had a load of 260 to 540. So the rates mean little.

| Before; after | Requests a second | Holders' µs each | Generator's |
|---|---|---|---|
| `kestrel --ranks 4 --clients 3000`, far behind its rate | 7,800; 14,000 | 147; 114 | 106; 102 |
| `saturation --clients 1000`: safe changes | 9,600; 10,400 | 86; 78 | 84; 72 |
| Reads | 19,900; 21,000 | 48; 45 | 56; 53 |

A stage lasted 4 s, and a client needed 1.6 of those to show its habit of syncing. My own comparison on 32 idle cores measured nothing, because I had not installed Ceph there. [The next](260-readers-for-everybody.md#on-32-idle-cores) showed no gain in `kestrel`.

What is left is to do less for each request, as [journal 262](262-no-early-reply-before-a-sync.md) does, or to share packets, which needs a relay in each rack.
