# 125. Who waits when a machine dies

`rankfs bench deaths` runs `kestrel`'s load with a tenth of the clients in shared directories, and stops whatever `--dying` names. [The table](330-benchmark-runs-up-to-5a48fb40.md#whichever-machine-dies) has the results.
They are from one machine of 8 cores that ran nothing else, with a twentieth of Kestrel's clients. The row of the nodes is at `a239e30`, and the others have one witness and the change of `75be75c`. This entry is about what lies behind them.

## Nodes and a holder at once
Before there were witnesses that took 46.6 s, since a dead node's grants were locks until its eviction. It still would if the holder's witness died too. Now it is 2.7 s: 1.1 s to notice the holder, and 1.6 s to outwait its lease and the
last cache lease that it could have granted. That sum is why the cache lease is 1 s and not 1.5.

## Why calls to other ranks wait
A holder's machine is lost, and this is the longest wait of a call that did not need its rank, in seconds. The generator now reports how late its own threads were.

| Clients | Requests a second | Other ranks | The generator's longest pause |
|---|---|---|---|
| 600 | 12,600 | 0.04, 0.03, 0.04 | Not recorded |
| 600 | 24,000, which fills the machine | 0.16, 0.21 | 0.04, 0.04 |
| 4,000 | 8,000 | 0.38, 0.39 | 0.10, 0.13 |
| 4,000 | 20,000 | 0.49, 0.65 | 0.20, 0.16 |

**My guess was a lock:** a transaction that the dead rank had prepared elsewhere. But one job in four links across ranks, and in the first row nobody waited for more than 41 ms of an outage of 1.2 s. The wait follows the number of clients and not
the rate. The likely cause is the reconnection itself, whose handshakes share threads and cores with the bystanders here: a worker that runs 1,000 clients was up to 0.2 s late, and a call passes through it several times.
That is not proof. Only servers and generators on separate machines can say what is left without it.

**Through mounts it is worse.** With 8 mounts, nodes and a holder at once cost 2.63, 2.73 and 2.72 s, as through the library. But calls to the other rank waited 1.4 to 1.5 s, about as long as the takeover, and no dead node
had been there. Those jobs share mounts and rename between directories, for which the kernel takes one lock for the whole mount ([compatibility](../docs/faults.md#a-rank-that-is-down)). That would explain it. It was not traced.

One real cause was found by reading. While rank 0 is silent, each step of a path waited 50 ms for it before it asked for a shadow. With a short cache lease that would happen to every client, so a path now waits once. In chaos, with holders paused and killed, a bystander's longest call took 64 and 50 ms before that and 46 ms after, so the gain is small.

## Rank 0 down for a minute
Calls that need only other ranks waited 0.30 s at most, in one run of 600 clients. In runs with a shorter warm-up they waited 4.1 s, twice in three, and 5.3 s under 4,000 clients with either length of lease. That matches the 4 s for which a client
with no session at the right rank waits before it opens more ([13](13-when-the-client-loses-patience.md)). It was left so, since a takeover is over sooner.

## Behind a full link
`scripts/bad-links`, at a quarter of [62](62-a-link-that-drops-packets.md)'s size: `PACKETS=21000 QUEUE=500 CLIENTS=2100 RATE=10000`. The longest wait was 14.3 s in one run with the long cache lease, and 11.9, 11.1 and 12.4 s with the short one. **The goal of 3 s is missed.**

The long lease was a part of it. One client that TCP had stalled held up others for 10 s, and calls that old were open for 15 s on end. That has gone. What remains is mostly **the reconnection,** and no longer the stalled replies of 62.
Of the 1,575 connections to the successor, those still waiting for an answer to their SYN were:

| Seconds after the cut | 2 | 4 | 6 | 8 |
|---|---|---|---|---|
| Connections | 556 | 125 | 55 | 4 |

Only two sockets had backed off. Those who are back make up their arrears and keep the link full, so a tenth of all packets is dropped, and a handshake needs about ten in a row, with a second's wait for each early one that is lost.

**What failed.** I had the client start a fresh connection every 250 ms beside the first, in place of the kernel's 1 s. The longest waits were 14.6, 8.1 and 12.1 s, which shows no gain, so it was not kept. A better idea, not tried, is to need
no handshake: a client could keep an idle connection to its rank's standby.

With room to spare and 5% of packets lost at random, the longest waits were 1.15, 1.24 and 1.03 s, as before, and nobody was evicted.

## Overload
With 3,000 clients in a closed loop on two ranks, the long lease gave 62,144, 63,271 and 57,465 operations a second, and the short one 65,343, 58,649 and 64,662, in turn. Seven minutes of `saturation`'s overload evicted and deposed
nobody; the full thirty were not run. In none of these did an answer take as long as a lease, so the renewals that are meant for that case are checked only by a test of the client and by the runs behind a full link.

## Warm clients stay warm
In `storm` with 3,000 clients they held 1,231,446 capabilities before the takeover and 1,231,502 after it.
