# 235. Telling Ceph of a silent OSD

**Problem.** When an OSD's machine dies, every write with a copy there waits until Ceph marks it down: 23 to 27 s with its default timers, and 6 to 7 s
with `fast-failover.conf`. The goal is 2 s, for `fsync` and contents too, with no replication of our own.

## Options
Four jobs on two mounts write, sync, read and remove files of 1 KB to 1 MiB, and one of three OSDs gets SIGSTOP. The figure is the longest call. A debug build,
everything on four cores, the OSDs in memory, and a load of 35 to 110 on the machine's 32 cores.

| | Faults | As it goes, s | As it returns, s |
|---|---|---|---|
| Ceph finds out, with its grace of 20 s | 5 | 22.7 to 27.2 | |
| A grace of 2 s alone | 5 | 6.9 to 13.2 | 1.5 to 2.1 |
| That, with the other timers of `fast-failover.conf` | 5 | 3.1 to 4.2 | 0.2 |
| **The monitors mark it down, with a read lease of 1.5 s and a `paxos_propose_interval` of 0.05 s** | 20 | **1.01 to 1.48** | 0.13 to 0.28 |
| The same, with Ceph's lease of 16 s | 5 | 13.5 to 15.0 | 0.2 |
| The same, with Ceph's interval of 1 s | 5 | 2.3 to 2.9 | 1.7 to 1.8 |
| A rack: three OSDs of nine, and the leading monitor | 3 | 1.24 to 1.40 | |
| The same, and the holder of the jobs' rank | 3 | 1.29 to 1.52 | |

A grace of 2 s alone does little, since heartbeats go up to 6 s apart and a report is held for up to 5. Each of the three parts of the chosen design is needed for 2 s.

## Who pings, and how
**The monitors, not the servers.** The first plan was for servers to report in their beacons. But a server knows only which *objects* hang, and none in the data pool, which clients
use directly. So somebody must ping in any case. 128 servers would send forty times the pings of three monitors, so some would have to be chosen, in several racks, and replaced when they die.
The monitors already are such a set, with gossip whose age is proved. What it gives up: a server that reaches an OSD cannot speak for it. So an OSD that only the monitors
cannot reach is marked down. That happens once, because a monitor accuses no OSD that it has not heard since it came up.

**A command, not a read.** A sound primary holds reads back once a silent replica lets the lease lapse, and while it peers, so reads would accuse the wrong OSDs (by Ceph's
`stale_read.rst`; not built). `tell osd.N version` came back in 0.4 ms, as a refusal for a key with no rights there, which is answer enough. librados has only a blocking call for it, so each silent
OSD holds a thread. It shows nothing of the OSD's disk, which is also why a long queue raises no alarm.

**The lease is set for our two pools only.** `osd_pool_default_read_lease_ratio` would change every pool. Ceph documents a pool's own `read_lease_interval`. The `ceph` program of 16.2 does not
list it among the choices of `osd pool set`, but the monitors take it. Leases that were granted before last their old length, so a fault in the first seconds after `prepare-ceph` cost 6 to 8 s. Only Ceph 16.2 was tried.

**A key of its own, in a file of its own.** New fields in `rankfs.toml` would have made it unreadable to the last release, and a second daemons' user would have meant issuing every monitor's credential again.

**No warning without the key, only a note.** The documented upgrade and rolling restart wait for `healthy`, so a warning would hang them on every older cluster. A setup that is partly there is a warning.

## Not too many
Counting failure domains would be simple, but is wrong while anything is being backfilled. So the rule goes by each placement group's acting set, in all of Ceph's pools, and counts only OSDs that most monitors *hear*.
The sets come from Ceph's manager and lag by seconds. The rule can thus be wrong for two faults in quick succession, which costs little: a group with a silent member serves nothing anyway.

**The first run of twenty faults gave 1.4 s once and then 23 to 27 s,** and I suspected the pings. The rule was right. The case stopped the next OSD eight seconds after the last had returned,
while two groups had still not taken that back. The case now waits until Ceph is clean. So **a second OSD that dies while the first catches up may still cost Ceph's own wait.**

## False alarms
`overload_marks_no_osd_down` ran for ten minutes beside 16 busy loops on the four cores, with two more Ceph clusters there, while OSDs and monitors were paused in turn for 0.1 to 0.5 s.
No OSD was marked down, though the longest call took 16 s. It has not run for an hour. A pause of over 0.8 s does get an OSD marked down, three times in ten minutes at most.

Other tests that I had started on those cores meanwhile timed out, even in plain `ceph` commands. `rados::every_scenario` failed there too, and I did not keep its message. Its next run passed.

## When one of Ceph's monitors dies too
With three of them, each was stopped once, together with an OSD.

| Ceph's settings | Longest call, s |
|---|---|
| Its own | 14.3, 27.1, 27.9 |
| Clients leave a silent monitor after 2 s | 15.2, 28.1, 15.1 |
| That, and a monitors' lease and election timeout of 1 s | 3.0, 29.7, 30.0 |
| That, and the OSDs too leave a silent monitor after 2 s | 3.7, 2.9, 3.7 |

`prepare-ceph` sets none of these. They decide when Ceph's own quorum breaks up, and no false alarms were looked for.

## Checks
`monitor/src/osds/tests.rs` runs three watches against a model of Ceph through overlapping silences, cuts and pauses, and judges each order by what was really so. It notices three planted breaches:
one monitor's word, no regard for `min_size`, and no back-off. It showed that a new leader can repeat its predecessor's order within a second, which does nothing to an OSD that is still down.

**Not solved.** `osd down` names no epoch, so an order that Ceph's monitors receive just as they stall can land after the OSD's return. A disk that hangs, and a dead monitor of Ceph's own, are left to Ceph.

## Review
A non-author attacked it for 19 minutes on real processes. Nothing was lost or wrong, and no sound OSD was marked down.
- **Held:** dropped packets (1.4 s), a silent manager (1.5 s), and each of three racks with an erasure-coded pool (1.1 to 1.4 s). Pauses of all OSDs, or of all monitors, marked none down.
  An OSD that paused for 1.5 s in every 4 was marked down twice in 160 s, and did not exit. Empty, random and wrong keyrings gave a warning. The key could not list keys, take an OSD out or pause Ceph.
- **Did not:** `status` hid two states in which the watch cannot act ([G462](bug-G462-status-hides-a-watch-that-cannot-act.md)). An OSD that comes up again while clients still cannot reach it costs Ceph's own 27 s, each time.
  An order that was sent just as Ceph's monitor stalled did land after the OSD's return, for a wait of 1.25 s.

No older test was changed, and the three steady cases passed at a load near 100. `rankfs init` was not tried.
