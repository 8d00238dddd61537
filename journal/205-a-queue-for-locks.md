# 205. A queue for those who wait for a lock

**The problem.** A waiter asked again after 1 ms, and then ever more seldom, up to 100 ms. So the newest waiter had the best chance. Only one waiter for each file was favoured, after half a second. With 32 jobs that each held a lock for 2 ms, one waited 1.6 s of a run of 1.9 s.

| Option | Verdict |
|---|---|
| Leave the request at the rank until it can be granted | No, on paper. It saves half a trip. But it would fill a place in its session's window for hours, and a signal would have to take it back |
| Waiters as rows, and the grant in the unlock's record | No, on paper. It saves one write to the journal and costs another. A waiter that had died would get the lock, and keep it for 45 s |
| Wake all waiters | No. Each loser costs a journaled refusal |
| **A queue in memory, and a call to the next** | Chosen |

The call leaves as soon as the unlock is applied, so the waiter's request overlaps the unlock's write to the journal. The floor is thus one trip and one or two such writes.
The old polls remain as renewals of a place, and each says how long its caller has waited. That alone gives a successor the same order, drops the dead, and finds a lock that an eviction has freed. A lost call costs 100 ms, and a waiter that dies when called 150 ms.

A rank cannot hold a client's request back for that client's own waiter, since a client asks for one of a file's locks at a time. So a newcomer that finds others waiting on its node goes straight to the queue.

**Cost.** Fairness has a price: a holder can no longer take the lock again at once, so every turn is a change of hands.

**Figures.** `rankfs bench locks --stages turns`, with 32 jobs on four mounts. Single runs of different lengths, with the whole cluster on four cores of a machine at a load of 65 to 225. So they show the order, and not the speed.

| | Median from an unlock to the next lock | Longest wait |
|---|---|---|
| Polling, on the local store, in a debug build | 7 ms, mostly by the same job | 1.6 s, which was most of the run |
| The queue, there | 10 ms; 7 and 11 optimised | 0.4 to 0.5 s, which is one round |
| The queue, with the store in memory | 2.2 and 3.0 ms | 0.2 s |
| The queue on RADOS, optimised | 19 and 24 ms | 0.8 and 1.1 s |

The journal's writes are most of it, and 10 ms on RADOS was not shown. The next step would be early replies for locks, once a witness has them.
