# 533. Fewer packets, and fewer shadow queries

**Problem.** [At full size](462-where-the-time-goes-at-full-size.md), a request took 3.4 packets where two carry it. Shadow queries, which mostly do no work, were 8 to 38% of the requests. The benchmark counted them in its rate, and let each use up one of a job's turns.

## Packets
A renewal took three packets with its answer and acknowledgement, and a report of load two. Each now waits for a request, or goes up to a second early with one. A packet that ends in a renewal is not offered to the connection's reader, so that both answers share a packet too.

**Most bare acknowledgements cannot be saved.** Linux delays one by 40 ms, or by a round trip if that is longer, and no option lengthens that. A client of `kestrel` makes a request every 48 ms on average, at random. So about half of its answers are acknowledged by themselves, as is each request that waits 40 ms for the store.
Only a transport of our own, on UDP, would end that.

## Shadow queries
A path that had waited 50 to 160 ms for a directory's rank asked every connected rank for a shadow. An answer about a directory now says which ranks keep its shadows (`client/src/machine/shadow_hints.rs`).

| The step's entry | Who is asked at that time |
|---|---|
| Is cached, though its lease has lapsed | One rank that has the shadow. If that has none, the others that should |
| Is not | The ranks that have shadows of its directory, which for most directories is none |

All connected ranks are still asked once the wait is four times the owner's slowest of the last minute, or 2 s. On a quiet cluster that is as soon as before.

**Hints go stale,** since casting a shadow revokes nothing. A job whose subtree has moved could then wait 2 s for a rank above it that was slow and has died, where 250 ms is promised. My first version had that flaw, as had [the last attempt](462-fewer-shadow-queries.patch), and an old test caught a part of it.
So a client that meets a subtree or a shadow which its hints do not explain climbs to the root, with a query for each directory, and mends them. They are then right for every path that it has used. The first use of a path was never promised.

The benchmark no longer counts shadow queries as requests. So its rates are lower than before for the same work, and it offers more work at the same rate.

## What they gain
[Journal 535](535-a-quarter-of-the-size.md) has the counts. The two were not measured apart.
