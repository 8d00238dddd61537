# 463. A holder's link that is overfull stays so

**Problem.** [At full size](462-where-the-time-goes-at-full-size.md#more-load-until-it-broke), one holder lost half its cores under overload. Calls to it waited 50 s, and half of that came after the load had stopped. It served 2,700 requests a second meanwhile, and heard 5,300 renewals.

## On one machine
`CUT=no CLIENTS=900 RATE=1800 PACKETS=3000 QUEUE=2000 scripts/bad-links RANKFS` gives each server about three packets a second for each client. The busiest rank needs a third more than that. A link that shared itself fairly would still carry most of the jobs' 1,300 calls a second.
**It carried 15 to 250, and calls waited over 40 s.** So G630's symptom needs no cluster.

I ran a copy of that script with two workers, which gave up 40 s after the links were spoilt. Each row is one run, six at a time on five cores of a busy machine, so only large differences count.
The rates are of the four periods of 5 s in which the load was offered to the full link, after the first. The kernel's options were changed from outside, and the client by [one patch](463-long-leases-and-fewer-renewals.patch) and [another](462-fewer-shadow-queries.patch).

| | Queue | Calls a second | Oldest call at the end, s | Healthy holders deposed |
|---|---|---|---|---|
| Today | 2,000 | 232, 29, 15, 255 | 41 | 3 |
| No linear timeouts | 2,000 | 203, 26, 14, 21 | 39 | 0 |
| That, and TCP's usual backoff | 2,000 | 151, 46, 57, 106 | 38 | 1 |
| No extra renewals once one has taken 250 ms | 2,000 | 217, 31, 32, 47 | 40 | 2 |
| That, and no shadow queries | 2,000 | 356, 93, 9, 9 | 41 | 4 |
| **Leases last 10 s** (on the client alone, which is unsound) | 2,000 | 438, 205, 222, 207 | 40 | 4 |
| That, and no extra renewals | 2,000 | 397, 182, 237, 250 | Up to 34, and then over | 3 |
| That, and no shadow queries | 2,000 | 722, 281, 313, 276 | 40 | 3 |
| Today | 200 | 202, 45, 56, 83 | Up to 30 | 0 |
| TCP's usual backoff, and no linear timeouts | 200 | 254, 71, 35, 39 | 40 | 0 |
| Long leases, no extra renewals, no shadow queries | 200 | 801, 788, 840, 945 | Up to 24, and then over | 0 |

## What that shows
- **My first guess was wrong.** The cluster's holder sent 10,000 packets again each second, so I blamed [our quick retransmissions](62-a-link-that-drops-packets.md). Without them it collapses just the same.
- **The largest part is the cache's lease.** It counts from when a query was sent, so once a round trip nears 1 s, no answer leaves any. Each step of each path then becomes a request, which makes the queue longer still. Long leases served about seven times as much in the worst periods.
- **Nothing cured the long waits.** The link stays full, since every waiting client keeps a packet in flight. Beacons, witnesses and other ranks share its queue, so holders are deposed, and their successors get 900 handshakes through a link that is as full.

## Why nothing was kept
A rank can already grant leases of 10 s, behind a slow store, and could do so when many clients say that it is far away. But a dead client would then hold up changes for 10 s, and the waits would still be over 20. That gives up a promise for part of a cure.
The queue has to be kept out of the network. The next thing to try is that clients pause in proportion to a renewal's round trip, so that calls wait on their own nodes. Pacing at the holder [did not work](62-a-link-that-drops-packets.md#what-was-tried).
