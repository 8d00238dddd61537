# 540. One level for the cluster

Each release so far stopped every node. Messages were positional, the preamble demanded an equal wire version, and a new daemon wrote the newest formats at once, which an old standby took for damage.

## The design
The rank map has a **level**. A release knows its own and the one before, and its daemons keep to the map's. `rankfs upgrade finish` raises it by one swap of the map. [The design](../docs/design/upgrades.md#levels) has the rules.

| Question | Options | Chosen, and why |
|---|---|---|
| What is agreed? | Features for each connection; one level | One level. What a holder stores is read by whoever succeeds it, so no pair of ends can decide that |
| How is it announced? | A first message; the preamble; ALPN | ALPN. The handshake's transcript authenticates it, and it costs no trip and no code in any machine. The preamble keeps a number, only so that a release which is too far off can say what to do |
| Who refuses a client that is too new? | The ranks; the client | The client, at its first map. A command may be newer, so a rank could not tell. What is new is still checked where it is opened |
| What does an outdated monitor do? | Stay, and show as in trouble; exit | Exit. The first plan was to stay, since `status` would then name it. But it would go on giving its subscribers the last map that it could read, and they would never learn of a takeover |
| How is new code kept to the level? | A function from each message to its level; a wrapper | `Newest<T>`, which can be made and opened only by naming a level. The function would have to be kept by hand, and could not see a stored type. The test of layouts demands the wrapper on each new variant, and the simulator sees it being encoded |
| Does a holder journal the rise first? | Yes; no | Not at level 2, which changes nothing that a rank stores. The model needs no such record: a successor gets its epoch and the level in one map. It would matter only if every copy of the map went back. The envelope's version can say that, and 0.2.0 already refuses a later one by name |
| Does the map have the oldest level of a client? | Yes; no | No. The handshake refuses whatever is two levels from a daemon's release, and `rankfs upgrade` lists such mounts first, before any daemon is replaced |
| How much of the status describes itself? | All of a beacon's; only its counters | The counters, and the whole answer to `status`. By arithmetic a busy rank's 30 loads take 4.5 KB as JSON, which passes a beacon's bound of 8 KiB, and monitors pass every beacon on five times a second |
| Where is the release's number? | The crates' versions; a constant | A constant, beside the level. No crate is published, and a new version throws away every build's cache |

A store with no level is given that of the first monitor to lead. No process of its release can talk to that one, so nothing could be rolled back. At first such a map was to be read as having the reader's level. Then two monitors of different releases would have disagreed about one stored map.

A restore keeps the present level, so it neither finishes an upgrade nor undoes one. The old program cannot read a raised map, and so restores at its own level. That is the way back.

## Traps that reading found
- `repair` takes the newest copy of the map that it can decode. An old one would have passed over a raised map as damaged, and put an earlier sequel in its place. A later level is now an error of its own, also for the second copy.
- A server sends a lagging monitor its orders, from which that can put a lost map back. An old monitor would have stored a raised map in its own format. It now ignores such orders.
- Gossip carried the record as a struct. It now carries the stored bytes, so a record has one encoding that depends on the level.
- A monitor that lags by half a second would refuse a new mount just after `finish`. The command now waits until each that answers has the level.

## Level 2
It adds the record of the last good backup: the order `BackedUp`, and format 10 of the map. Until `finish`, a backup is made and not recorded.

## Checks
- `models/src/levels.rs` has restarts with either release, two leaders, and maps that come late or never. Each of five flaws breaks a rule. An old server's own check is not among them: while the monitors give it nothing, it is never needed, so it is a second guard.
- `monitor/tests/monitors/levels.rs` kills the leader at each moment of a rise.
- Half of the simulator's seeds begin at level 1 with clients of level 1, and half of those finish amid the faults. The breach `NewestTooSoon` is noticed. Every simulated daemon is the new build: only [541](541-an-upgrade-between-two-builds.md) runs the old one.
- The tracer of layouts chose variants at random, and 100,000 attempts never reached 14 that lie four enums deep in a message. It now steers to those that it has not seen, and takes 0.1 s.

## Not built
A daemon refuses a store that is two levels old. No such store exists yet, and level 3 must bring a way to raise a stopped cluster.
