# Every reaction to silence is multiplied by 12,000 clients

**Problem.** A client has three remedies for a rank that does not answer: ask other monitors, ask other ranks
for shadows, and dial again. Each shortens a real outage. Each also adds load just when the cause may be
overload, and the client cannot tell the two apart.

## Shadows
The client does not know which rank, if any, has a subtree below the directory that it is stuck on.

| Rule | Shadow queries per connected rank, for 50 path steps at a rank that takes 150 ms each |
|---|---|
| Ask after a fixed 50 ms | 50 |
| Double the wait, up to 800 ms, whenever the owner answers after all; forget that after 10 s | 2 |

(Scripted ranks: `a_rank_that_is_merely_slow_…`.) The second rule first gave 4, then 3: two comparisons of
times were strict, so a read that began in the same instant as the dial, or as the last false alarm, did not
count. An owner whose connection has broken gets no wait at all. The price of the rule is that a rank which
is slow and then falls silent delays an uncached path step by up to 800 ms. That broke the limit for bystanders, so the wait now ends at 160 ms ([H38](bug-H38-each-check-waits-for-a-dead-rank.md)).

New sessions are the expensive part: if every stalled client tried every rank, a takeover of a rank with 6,000
clients would cause 90,000 handshakes. A running job already has a session with the rank that it needs. So
other ranks are tried only after 4 s, one every 100 to 200 ms, and never for a mere `stat`. A new client that
cannot reach the owner at all starts after 200 ms.

That was not enough. When `rankfs bench kestrel` first started 12,000 clients at once on a busy machine, rank 0's
handshakes took more than 4 s, so every client went on to dial every other rank. That made all handshakes slower
still: 110,000 connections, workers out of descriptors, live clients evicted, and no call answered for two minutes.
Now, while the map shows a holder, the next rank is tried only when the last has answered, or after 4 to 8 s. The
generator got room for more connections in the same change, and the same start then took 11 s. It was not a cure: once
the load began, `kestrel` still collapsed on that machine. [50](50-overload-must-not-feed-itself.md) has the cause.

## Monitors
Subscribing to all three whenever a session breaks would triple the handshakes of every reconnect storm, to
guard against a monitor failing in the same moment. So a broken session gives its monitor 100 ms, an
unanswered request 300 ms, and a new epoch 2 s: the monitor that announced it has just shown that it is current.

## Dialing again
A dial that is given up too soon can keep a swamped successor from ever finishing a handshake. But a client whose path
heals 40 s into a partition has to be back by 45 s, and TCP's own backoff is far longer by then. The first rule tried to serve
both with one timer: 5 s, then 10 s, and 1.5 s near the eviction. Under overload it evicted live clients. Now the kernel
watches the path, and a connection that stands is kept: see [50](50-overload-must-not-feed-itself.md).

## What is never done
- The client never evicts itself or fails a call on a timer. The store may pause for 30 s and a replay may be
  long, and only the rank knows what committed.
- It follows `Moved` only once that reply is safe. If an early one were lost in a crash, together with the move,
  its replay could run the change at the first rank as well as the second.
- It does not leave a draining rank while it holds a file lock through that session. The first version did, and so
  a planned drain would have taken the locks of running jobs. Taking them again at the heir would not hold the drain
  up, but races with the job's own unlock. So the drain waits, with the rank already empty.

## Timers
One deadline serves the whole machine, and only moves earlier between firings, so a call costs one comparison.
When it fires, it looks at all that is open.
