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
