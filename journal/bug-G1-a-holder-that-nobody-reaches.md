# G1. A holder that its clients or peers cannot reach keeps its rank, and evicts them

State: mended

**How it showed.** A firewall shut a holder's port, to everybody or only to the clients. It kept its rank beside idle standbys, and after 45 s evicted every client.

**Cause.** The monitors judged a server by its beacons, which show only that its own connections work. The holder took all silence for the clients' fault.

**Mend.** A client that has failed to connect for 3 s *appeals* to the standbys and its monitor. A standby that hears the appeal is thereby shown to be reachable. It takes the rank once more
*nodes* have appealed to it for 5 s than the holder has heard in the last 8. A node is a credential at an address, so one client cannot outvote others by opening connections.
A lone client is believed only if the standby cannot reach the holder either. While the holder hears no monitor, silence does not count towards an eviction.

An appeal also shows that its client lives, however few appeal. Monitors and standbys *vouch* for such clients to the holder every 4 s, and their silence starts afresh.

A session that cannot be reached cannot answer a census, so nothing is freed on that rank while it lasts. A seal passes over a limited credential in a minority after ten minutes, as in [H5](bug-H5-one-session-stops-purges.md), and a writer that it overlooks gets an error.

Servers also *call* on each other every second. If two holders have had no path for 12 s, one is replaced by a standby that reaches more of the others: the one with more bad paths, if they differ.
Each move leaves fewer nodes or fewer pairs cut off, so the moves end. Where the two aims conflict the clients win, and a server that they could not reach is not brought back for its peers' sake for ten minutes.

**Test.** The simulator's `unreachable.rs` makes each cut both ways, each one way, and at the port with packets dropped or refused. Its random faults and `rankfs chaos --faults shun-holder` do the same. The three cases pass.
`a_minority_that_cannot_reach_the_holder_keeps_its_sessions` tests the vouching, and `no_purge_passes_over_a_confined_client_that_cannot_reach_the_holder` the purge, which at first went ahead after ten minutes.
Tests that got a client evicted by cutting it from one holder now cut it from the monitors and standbys too.

**Cost.** Four new messages, and new fields in beacons and orders. Each server keeps a connection to each holder, and renews it every 10 s. While no monitor is up, a dead client keeps its locks, so one test of an eviction had to be given a monitor that keeps speaking.
A cut between exactly two holders looks the same from both ends, so either may be moved. Half of the nodes or fewer count as having broken links of their own. They wait, and their locks, the rank's purges and all seals wait with them, until the path is mended or an administrator evicts them.
Clients that share a credential and an address, as on loopback or behind NAT, are one node. The processor time was not measured.

**Review.** Scenes in the simulator found five defects: a majority evicted when there is no standby ([G18](bug-G18-a-majority-is-evicted.md)), a sound holder deposed ([G19](bug-G19-a-sound-holder-is-deposed.md)), moves that need not end if clients lie ([G20](bug-G20-false-appeals-keep-a-rank-moving.md)), appeals that outlive a revocation ([G21](bug-G21-a-revoked-credential-still-appeals.md)), and evictions that appeals can stop for ever ([G22](bug-G22-false-appeals-stop-evictions.md)).
`rankfs bench storm` with 1,200 clients, on an overloaded machine, deposed and evicted nobody. That says little, since its clients are all one node: a storm of thousands of nodes whose dials time out was not tried.
A second reading found [G24](bug-G24-a-rank-moves-every-ten-minutes.md) and [G26](bug-G26-an-administrators-mount-appeals-and-is-not-counted.md).
A review of the vouching found [G29](bug-G29-an-appellant-keeps-its-directories-locked.md) and [G30](bug-G30-a-successor-does-not-know-an-appellants-limits.md). `a_client_that_only_appeals_is_named_in_the_status` shows that the holder names such a client all the while, before and after a takeover. A drain waits for it too, by reading.
