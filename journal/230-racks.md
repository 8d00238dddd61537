# 230. Racks

**Problem.** A silent rack cost a live job 74 to 78 s on stock Ceph, and 53 to 55 s with the quick timers. 45 s of that were [G28](bug-G28-a-holder-dies-with-its-witness.md):
a witness was only kept off its holder's host, so one rack could have the holder, the witness and a node with early replies.

## Where a rack's name is kept
| Option | |
|---|---|
| In `ServerId` | That is in every map that clients get, and in backups. Three stored layouts would change, for something that only monitors need |
| Only in beacons | No stored format changes. But each monitor works out a holder's witnesses by itself, and a server obeys the first orders of each version that it hears. A monitor that had not yet heard some standby would fix a wrong order until the next record |
| In beacons, and copied into the monitors' record | **Kept.** Orders stay a function of the record. The map's format becomes 6, by one last field |

Names count for more than addresses, so that a cluster on loopback can have several racks.

## Standbys
Preferring another rack when a standby is first given a rank is not enough: the last to come gets whatever is left. So after the counts are even, a rank with no standby that would outlive
its holder looks for one that another rank can spare, and gives its own in return. An exchange protects one more rank and none fewer, so they end, and a standby that protects its rank is never made cold for nothing.
A full matching would find no more: a test tries all layouts of six servers in three racks.

Holders are not moved to even out the racks. Whether enough servers survive a rack does not depend on which of them hold ranks.

## What `status` says
A first version warned of every harm. A cluster with fewer standbys than ranks, or with two racks, would then never have been healthy, and nobody could have heeded it. The table now has every harm,
and the warning is only for those that stop jobs, with three racks or more.

**Not covered.** A monitor that is down has no known rack, and counts as lost with any. Ceph's failure domain is not checked.

**Tests.** `racks.rs` among the monitors' tests, `cases/failures/racks.py`, `rankfs-sim run N --jobs racks`, and chaos's `silent-rack`.

**Review.** A non-author spent 29 minutes on this, [231](231-judging-by-service.md) and [232](232-intents-for-sweeps-only.md), on real processes. On RADOS six silent racks, each with an OSD and a writing node, cost live jobs 1.4 to 3.1 s.
In nine random, partly labelled layouts, `status` called the chosen rack harmless, its silence cost 2.8 s at most, and no standby kept moving. A store and a backup with map 5 opened. A partly labelled cluster is healthy.
