# 310. Comparing a late holder with other holders

**Problem.** Under overload, ranks were moved off healthy holders ([G533](bug-G533-overload-moves-ranks-of-healthy-holders.md)). The cause had only been inferred, and one mend had failed.

## What the beacons showed
I had each monitor log every gap between beacons, in the case `overload_on_ceph_marks_no_osd_down_and_calls_no_election`: a debug build on two cores, at a load of about 120.
It ran for 14 minutes, until the runner's time limit. Three ranks were held by six servers, and they moved three times in the first two minutes. After that every standby was doubted.

| | Time lost | Of that, the process stood still for |
|---|---|---|
| The three that held a rank for most of the run | 42 to 51% | 3 to 4% |
| The other three | 11 to 19% | 3 to 4% |

**So the guess that all servers stall was wrong here.** The thread that measures stalls only sleeps, and the scheduler favours it as it favours an idle standby. For seconds at a time, standbys lost nothing while holders lost 60%.
It is work that makes a server late, and each successor became as late as its predecessor.

## Options
Each rule was played over that record by a script that approximates the monitors' sums. The figures are the seconds in which each of the three monitors would have moved a rank, if no standby were doubted.

| Rule | | | |
|---|---|---|---|
| That of [266](266-judging-by-lost-time.md) | 412 | 449 | 491 |
| Half of the other holders must also run twice as long | 121 | 155 | 153 |
| Only at a loss of nine tenths | 7 | 7 | 0 |
| Lateness is excused if most other servers were late three times in 30 s | 2 | 20 | 85 |
| The same, but once | 0 | 0 | 0 |
| **It is excused if most other holders were late three times in 30 s** | 0 | 0 | 0 |

Overload comes in waves that reach each holder at another moment, so a comparison within the same 8 s fails. One late beacon is too little, since one pause of a monitor's gives everybody that.

An excused holder is compared with the standby by its stalls alone (`monitor/src/watch.rs`). So one that is stopped or throttled amid overload is still replaced, and `status` still names them all.
Holders on its own host excuse it only if the cluster has no other host. No message changes.

**What went wrong.** At first a fresh successor counted as a punctual holder. A new test showed that one true move then set off all the others. It now counts as punctual only once it has served for 8 s.

**What it costs.** If most holders, on several hosts, are starved of cores at once while the standbys' hosts are sound, they keep their ranks. And a cluster of one rank has nobody to compare with, so each server may still be tried once.
The rule was chosen on the one record that it was judged on.

**Review.** Somebody else only read this change and the earlier indexing of absent readers, and staged nothing on real processes. No hole was seen: neither can change an answer, and every absent session stays in one of the index's three sets. Those two commits alter no older test's assertions.

## On real processes
A debug build of `48f4c1a1`, which lacks only the rule for fresh successors, at a load of about 200. Once each.
- The overload case on two cores, with `LONG_CASE_SECONDS=120` in place of 600, lasted 259 s with no move, eviction, election or OSD marked down. I did not run the older build beside it.
- A limping holder was replaced after 5 s in both of G461's cases for that, and after 5, 8, 8 and 8 in G491's. G490's case passed.
