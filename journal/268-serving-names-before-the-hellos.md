# 268. Serving names before every hello is in

**Problem.** When a holder falls silent together with some nodes, as in a rack, its successor served nobody for 0.53 s, though it could prove that the old lease was over ([233](233-overlapping-the-timers.md)).
That time is for live clients to say which pages and sizes they have leased, and which programs they run. All calls piled up meanwhile, and working them off took the worst wait past 2 s.

| Option | |
|---|---|
| End the phase once hellos have dried up | A slow but live node would get less time than it does, and could keep stale pages |
| Serve only queries meanwhile | A job comes to a change within a few calls |
| **Hold up only what those leases could stand in the way of** | Kept (`rank/src/coherence/hellos.rs`). That is each plan that would end a lease on pages if there were one, each request for such a lease, and each question about a program |

The test of a plan is the one that recalls already use, so the two cannot drift apart. Another rank's transaction says nothing of what it does to a file, so it waits too. So does a change of what a dead node had cached, until 1.6 s.

`rankfs bench machines --store rados --silence holder-and-nodes`, as in [265](265-a-rack-with-one-of-cephs-monitors.md), once each. The builds also differ by unrelated changes.

| | Faults | Median, s | Worst, s |
|---|---|---|---|
| Before | 6 | 1.91 | 2.14 |
| After | 20 | 1.72 | 1.80 |

**What went wrong.** The planted breach `NoFence` went unnoticed. Its script had counted on a woken holder's append beating its write of the manifest. It now holds the manifest back.

## Scarce standbys
On 76 machines with 15 standbys for 16 ranks, the busiest rank was the one without. Its takeover was cold, with no spare connections, and took 10 s. Such a rank now takes the standby of the rank with the fewest
sessions, if it has 500 and twice as many (`monitor/src/plan/follow.rs`). Sessions are steadier than rates, and a holder that nobody can reach keeps them. Its gain was not measured on machines.

## Review
Somebody who had not written it attacked this for 26 minutes, together with journals 265 to 267 and [G29](README.md#bugs)'s deposits, and found nothing.
- A node with a mapping, a running program and a lock fell silent with the holder, and woke 50 ms after the successor had served a name. All three held, in 15 takeovers (`cases/failures/late_nodes.py`).
- An appellant's names were all there after 45 s, and none came back once removed. So it was when it returned just then. When the successor was killed just then, others waited 92 s.
- Each of Ceph's three monitors in turn stood still for 2.5 s in every 3.2, and then all for 25 s. No job waited over 0.33 s, no rank moved, and the cluster went down and came up again.
- An outside check with zombies and pauses (81,000 calls) had no finding. `chaos --starved` with silent racks and limps broke only the bound on a bystander's wait, at a load of over 280.
- The four steady cases with silent racks, limps and a silent OSD passed ten times each.

Scarce standbys, the ledger's bound and an older rank map were only read. The changed tests are as strict as before.
