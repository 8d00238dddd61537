# The 15.6 s was TCP backing off

**Problem.** On separate machines, a busy rank's machine was lost. Its successor was active in 1.6 s, but while the clients made up their
arrears its link was 90 to 99% busy, and single calls waited 4.0, 7.8 and 15.5 s. Nobody had counted retransmissions, and our own
client doubles several timers too.

## Finding it
The figures already said much. They are 15, 31 and 63 times 0.24 s, and a little. No timer of ours is 0.24 s, but TCP's first is 0.2 s plus the
round trip, which a delayed acknowledgement makes 0.04. And a client whose own packets are lost gives up after 8 s, so it had to be the *reply* that was stuck.

`scripts/bad-links` puts each server in a network namespace, behind a link that carries so many packets a second and has a queue of 2,000. It runs
`kestrel` with 8,400 clients, and cuts the busiest holder off. With a link just large enough for the steady load, calls waited for 30 s. This is `ss -ti`
at the successor, for one of 105 such connections:

```
rto:15616 backoff:6 rtt:42.997 cwnd:1 unacked:1 notsent:252 lastrcv:500 lastack:20336
```

One reply is lost, and all behind it wait. The client's renewals still arrive, so neither end sees a dead path. After 30 s the client dials again.

- **With a queue of 20,000 and nothing else changed,** the link dropped nothing, the successor had 10 to 49 timeouts instead of over 21,000, and the
  longest waits were 2.8 to 3.1 s. So the cause is loss, and not our client.
- **TCP cannot slow these senders down.** Each has one packet in flight, which is the least. 6,300 clients in arrears do not fit into a queue of
  2,000, so the rest must be waiting for a timeout.
- **The same connections lose again and again.** 6% of all packets were dropped, but of the connections that had backed off three times, 47% were seen to go on to a fourth,
  28% of those to a fifth, and 41% to a sixth. The kernel fires distant timers in batches, which we think is why: a burst meets a queue that is nearly full.
- **One stuck client holds up others,** whose renames wait for it to give up a capability. `rankfs blocked` showed them.

## What was tried
One run each unless two figures are given, with the kernel's settings changed from outside, on a machine with a load of 30 to 50. They differ too much from run to run to rank the close ones.

| | Link, packets/s | Longest wait, s | |
|---|---|---|---|
| Nothing | 80,000 | 33, 36 | |
| Linear timeouts for thin streams | 80,000 | 31 | **A wrong guess.** Linux leaves them out in the first slow start, which under BBR a quiet connection never ends |
| Back off to 1 s at most | 80,000 | 16 | It ran beside the one above, which filled the cores |
| Nothing | 90,000 | 9 | |
| Linear timeouts, with Reno | 90,000 | 12 | They cover only six tries |
| **Both, with Reno** | 90,000 | 8, 10 | |
| The same, and a first timeout of 50 ms | 85,000 | 15 | 18% were dropped. Trying sooner does not make the queue longer |
| The holder reads 29,000 times a second at most (`51796e7`) | 85,000 | 32 | Still too fast. A healthy holder was deposed, presumably for lost beacons |
| 25,000 times | 85,000 | 15 | Only 0.9 s later on, but it never caught up |

Pacing was the design that we hoped for: keep the queue in the rank, where it is fair and loses nothing. But a request that waits 40 ms is acknowledged by a packet
of its own, so the link was as full as before with less work on it. And that was with the rate chosen by hand. To find it the rank would have to react to loss,
and then a few clients on a bad link could slow all the others. Dialing again sooner was not built: a handshake is several more packets through the same queue.

## What was kept
Every connection asks for linear timeouts and Reno. A client's also limits the backoff to 1 s, at both ends, on Linux 6.15 or later. Daemons do not do that between
themselves, because the kernel then gives up after 14 s, and a monitor takes a closed connection for a death.

`scripts/bad-links` for seeds 1 to 3, before (`a0887da`) and with this change alone, in the tests' build:

| | Before | After |
|---|---|---|
| A full link, alternately: longest wait, s | at least 31, 31, 28 | 10.3, 12.9, 12.0 |
| Read p99, s | 6.3, 6.4, 7.0 | 3.4, 3.5, 3.7 |
| Packets dropped | 5.5, 6.3, 6.8% | 7.6, 7.9, 8.4% |
| The same with `QUEUE=20000`: longest wait, s | 2.8, 2.9, 3.1 | 3.5, 2.9, 3.0 |
| 5% lost at random and no takeover, side by side: longest wait, s | 2.5, 3.2, 3.3 | 1.2, 1.2, 1.3 |

The last is `LOSS=5 CUT=no PACKETS=1000000 CLIENTS=2000 RATE=10000`. No answer was wrong, and nobody was evicted or needlessly deposed.

## What it costs
The same two builds alternately, on RADOS and 12 cores of a machine with a load of 13 to 60:

| | Before | After |
|---|---|---|
| `failover --faults 5 --calm 1`: stall, s | 0.11, 0.12, 0.13 | 0.11, 0.10, 0.11 |
| `silent --faults 2 --calm 1` | 1.14, 1.19, 1.11 | 1.21, 1.08, 1.18 |
| `storm --rate 20000` | 1.75, 2.02, 1.42 | 1.42, 1.44, 2.00 |
| `pipeline`, 13 runs of 4 or 8 s: mean and range, operations/s | 109,500 (91,000 to 127,000) | 104,700 (94,000 to 120,000) |

The new build was the slower in 9 of those 13 pairs, so a cost of a few percent is not ruled out. A client also sends about twice as many packets to a dead holder, for 8 s.

On a quiet machine, [`d78ad39` and `3b55c22` in turn](330-benchmark-runs-up-to-5a48fb40.md#through-the-libraries), with other changes between them too, ran `pipeline` at 56,700 to 61,300 and 55,900 to 62,300 operations a second:
3% less by the medians, and within the noise. `storm` took 2.0 to 2.3 s at `0c953bb`, and 1.6 to 1.7 at `bcabeaf`; those did not run in turn, and the cause is not known.

**What is left.** This shortens the tail and does not remove it: 10 s is far from the aim of 3. The cure is a link with room, or a queue that holds a few packets for each
client. CUBIC, the usual default, could not be chosen in these namespaces, so every "before" is BBR. Kernels before 6.15 get only the linear timeouts, which alone
showed no gain on a full link.
