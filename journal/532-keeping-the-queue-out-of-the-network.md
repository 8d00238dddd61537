# 532. Clients pause, so that an overfull link drains

**Problem.** [A holder's link that is overfull stays so](463-a-link-that-collapses.md). With a link a quarter too small, the oldest call had waited 169 s when I ended the run, and ranks had been given away 12 times.

## The design
A session that finds its holder far away spaces its requests out, and those that have waited share a packet (`client/src/machine/congestion.rs`).
- **The measure is a renewal's round trip.** An answer's would include the store and other clients' locks. The renewal goes in a request's packet, and so costs none. It also brings the lease that the next steps need.
- **The pause is the square of the delay:** a second at 100 ms over the quickest round trip. A short queue shows only as lost packets, each of which is a round trip 200 ms longer, so the mean covers that too.
- **Only a crowd pauses.** A delayed session says so, and the holder answers with how many have. Under 32, nobody pauses. So a node with a bad path of its own loses nothing, and a liar can slow only those who are delayed themselves.
- **The monitors bear with such a holder.** If a quarter of its sessions are delayed and a beacon has been late, it is allowed 4 s of silence, and neither late beacons nor other holders' lost calls count against it.

I did not build these:
- **A controller in the holder.** It would have thousands of samples a second. But a tenant with the most connections could then slow everybody.
- **The kernel's own round trip.** It is smoothed over eight packets, which is four seconds here.
- **A pause in the transport.** A lease counts from when the machine sends its query, so the pause would use the lease up.

## What was tried
`CUT=no CLIENTS=900 RATE=1800 PACKETS=3000 WORKERS=2 scripts/bad-links`, where the jobs would make about 1,300 calls a second. Each row is one run of the tests' build, five at a time on five cores of a very busy machine.
The link fills as the first period begins.

| | Queue | Calls a second, in periods of 5 s | Oldest call, s | Deposed |
|---|---|---|---|---|
| Before ([463](463-a-link-that-collapses.md)) | 2,000 | 232, 29, 15, 255 | 169, and growing | 12 |
| **1.** The pause alone, from the sending, with no trip counted for over 300 ms | 2,000 | 218, 95, 68, 41, 77 | 51, and growing | 6 |
| The same | 200 | 397, 474, 630, 625, 565 | 24 | 1 |
| Trips count up to 2 s, and there are no standbys | 2,000 | 194, 53, 57, 64 | Growing | |
| That, with no linear timeouts | 2,000 | 243, 48, 75, 57 | Growing | |
| That, and TCP backs off to 4 s and not 1 | 2,000 | 245, 63, 251, 325 | 19 | |
| That, and keepalives after 30 s and not 4 | 2,000 | 223, 59, 305, 301 | 14 | |
| **2.** The pause runs from the answer, reports of load wait for a request, every renewal learns of the crowd, and the monitors bear with it | 2,000 | 175, 48, 325, 311, 384 | 14 | 0 |
| That, and TCP backs off to 2 s | 2,000 | 154, 189, 375, 548, 915 | 12 | 0 |
| To 4 s | 2,000 | 190, 33, 175, 411, 679 | 19 | 2 |
| **3.** With 2 s, a delay that is forgotten in 4 s, and pauses of up to 3 s | 2,000 | 179, 243, 996, 1,132, 1,239 | 9.5 | 0 |
| **Of up to 2 s, which was kept** | 2,000 | 194, 288, 1,025, 1,175, 1,176 | 9.4 | 0 |
| The same | 200 | 447, 1,028, 1,071, 1,142, 1,161 | 7.3 | 0 |
| Of up to 3 s | 200 | 370, 596, 424, 893, 936 | 13 | 1 |
| Twice the pause, smoothed over 16 trips | 200 | 432, 805, 998, 1,098, 1,211 | 9.6 | 1 |
| What was kept, without the rule for faltering holders, and with the mend of [G2601](bug-G2601-a-stall-looked-like-a-full-link.md). The cores were starved | 2,000 | 435, 615, 939, 1,050, 861 | 9.2 | 0 |
| The same | 200 | 456, 721, 912, 1,127, 860 | 8.0 | 0 |

The first row's rates are those of 463, and the rest of it is my own run. [Journal 535](535-a-quarter-of-the-size.md) has real machines.
In the kept rows, the queue of 2,000 drained in 7 s, and then held 0 to 350 packets.

## Wrong guesses
- **That pausing requests would be enough.** With the first version the link stayed full while only 60 calls a second were made. Each session still sent a report of its load each second, each of which was acknowledged and sent again.
- **That TCP's timers did not matter,** as 463 concluded. That holds only while other things fill the link. A full queue of 2,000 makes a round trip 1.3 s here, so with a backoff of 1 s at most, every packet was sent twice for ever. The limit is now 2 s.
- **That a holder falters before its link silences it.** [One rule](532-bearing-with-a-faltering-holder.patch) gave 4 s to any crowded holder whose beacon had just been late. The rows of 3 had it, and two holders were deposed all the same. It would have slowed some real takeovers, so it was dropped.

## What remains
- **The first seconds.** All clients are in the queue before any has measured it. A link that shrinks at a stroke can then lose beacons for 1.1 s before one has said that sessions are delayed. That cost a healthy holder its rank in 2 of 5 runs with a queue of 200, and 1 of 7 with 2,000. The successor did not collapse.
- **Calls still wait.** The link is too small, so the oldest call stays at about 5 s. One is several requests, each of which may pause for 2 s.
- **A holder that dies behind a full link is replaced after 4 s,** and not 1.1.
- Renewals go every 3 s whatever the pause. A link that cannot carry those, which is about a packet a second for each client, cannot be helped.
