# 123. A cache lease of one second (trade-off 3)

**Problem.** A compute node that dies silently may still be reading its cache, for all that a rank can tell. So every change to what it had cached waited for its lease,
which was 10 s. At a site of 12,000 nodes that is the commonest death. The goal was 2 s.

Simply shortening the lease would have cost three things. A renewal every 300 ms from every session is 40,000 messages a second at rank 0 alone. A lapse emptied the cache, so every
takeover and every hiccup would have left all clients cold. And behind a slow store no renewal would ever have come in time.

## What was built
**Every answer is a renewal.** A connection delivers in order, and a rank sends a revoke before anything that it says later. So a client that has the answer to a query which it sent at
time *t* has seen every revoke from before *t*, and may use its cache until *t* + 1 s. No message gained a field. A cache whose lease has lapsed simply misses, and the miss renews it. An idle
client sends only its heartbeat, as before, and a busy one at most one more query a second to each rank that it uses.

**A lapse does not empty the cache,** since the revokes that the client missed are still ahead of the next answer, on a new connection too.

**But a successor knows of no revokes.** A client could miss one, see the change go ahead without it, and then reclaim that capability at the next holder.

| Option | |
|---|---|
| Drop the cache if the lease lapses across a takeover | With a lease of 1 s that is nearly every takeover, so the successor would meet 6,000 cold clients |
| Journal each lapsed revoke | Exact, but a record for each change that passes a dead node |
| **Journal once that the session is *behind*,** and have a successor empty the cache of such a session | One record for each silent client. It is taken back when the client answers |

The mark must be durable before the change goes on, and not merely ahead of it in the journal: the change could be answered early, be lost together with the mark, and be replayed after the stale client had
been welcomed. For the same reason nothing is answered while an eviction is on its way to the store. A successor treats absent readers alike, but only once a change waits for one, so
a client that is merely late in a storm keeps its cache.

Most holders of a capability are idle, and so have no lease at all. Marking each would turn the revoke of a popular file into 12,000 records, so they get 200 ms to answer first.

**Overload must not feed itself.** If answers take over a second, none renews anything, and every hit would become a request. So a session whose query has waited 300 ms asks for a renewal, which skips the rank's queue,
and the reads that waited only for the lease are then answered from the cache. My first version did so for waiting changes too. On a slow store each such renewal waited for an append and held up the reply behind it, and a
series of changes took 15 trips where it had taken 11. The heartbeat had always had the same flaw, and only its phase had hidden it from the test. A renewal now leaves at once, and grants less by as much as the holder's own lease is overdue.

**A slow store gets long leases.** While appends take over 500 ms, renewals grant 10 s. The ledger says so, since a successor must outwait them. A dead node then costs 10 s again, and `status` is already warning of the store.

## One length or two
The other design (`b0e085d`, removed in `69fcd8f`) keeps a lease of 10 s for the names and modes of directories, so that paths never need renewing. It is 109 lines more.

`rankfs bench deaths --dying nodes`, three seeds, the builds in turn on one idle machine of 8 cores with the local store. 1% of the clients stop, and through mounts their mount stops with them.
The longest wait of any live call, in seconds. No run had a wrong answer, an evicted live client or a deposed server.

| | 10 s (`f86149a`) | Two lengths | **One, of 1 s** (`a239e30`) |
|---|---|---|---|
| 4,000 clients: renames and removals of directories | 10.2, 10.3, 10.5 | 9.5, 10.5, 10.1 | 0.77, 0.90, 1.10 |
| All other calls | 10.1, 10.1, 10.4 | 0.97, 0.89, 1.08 | 0.92, 0.96, 1.04 |
| Through 8 mounts: directories | 0.02, 7.3, 0.03 | 9.5, 0.65, 0.03 | 0.01, 0.72, 0.03 |
| All other calls | 7.6, 7.3, 8.3 | 0.96, 0.65, 0.95 | 0.94, 0.72, 0.06 |

Through mounts only one node dies, so it is chance whether it held a name that a neighbour then needed. The cost of one length is a query a second to rank 0 from each busy client.
The generator offers a fixed rate of requests, so that shows as fewer operations a second:

| | 10 s | Two lengths | One |
|---|---|---|---|
| 600 clients at Kestrel's 21 requests a second each | | 14,048, 14,049, 13,954 | 13,672, 13,627, 13,505 (3% fewer) |
| 4,000 clients at 5 a second each | 16,516, 16,251, 16,695 | 16,506, 16,443, 16,722 | 13,560, 14,244, 14,406 (15% fewer) |
| Through mounts, requests for 2,000 calls | 1,611, 1,575, 1,611 | 1,605, 1,572, 1,617 | 1,616, 1,563, 1,596 |

For 12,000 busy nodes that is at most 12,000 queries a second at rank 0, which can answer over 100,000. That figure is reckoned, not measured.

**One length is kept.** Pipelines rename and remove directories at the end of every task, so with two the commonest death would still cost 10 s.

**A wrong guess,** in the design: that with one length a silent rank 0 would send every client to the shadows at once, and so hurt. It does send them, but each asks once and caches the answer at its own rank.
With rank 0 down for a minute under 4,000 clients, the longest wait of a call that needs only other ranks was 5.3 s with one length and 5.4 s with two. [125](125-who-waits-when-a-machine-dies.md) has the cause, which is not the lease.

**What one length does cost.** While a holder is away, its clients' caches answer for 1 s and not 10. That matters little in a takeover, but a silent OSD would have stopped every cached read too, which is why [124](124-a-lease-without-appends.md) was built.

**Not tried.** A client could walk the top of its paths through the shadows of the rank that it works in, all the time. Rank 0 would then hear nothing from it.

## Checks
`rankfs-sim --jobs leases` cuts clients off for longer than a lease and kills holders meanwhile. It and the scripts in `cache_leases.rs` notice three planted breaches: a client that reads without a lease, a lapse that
is not journaled, and a successor that does not outwait its predecessor's leases. The usual mix of faults never noticed the second in 2,000 seeds, which is why that kind of job exists. Chaos has the same fault, `miss-revokes`.
