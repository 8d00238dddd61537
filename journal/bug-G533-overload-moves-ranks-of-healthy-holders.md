# G533. Under heavy overload, ranks are moved off healthy holders

State: open if only one rank is busy, with a proof

**How it showed.** In an hour with six servers, Ceph, a benchmark and eight busy loops on two cores of a crowded machine, ranks moved six times: five for limping, one for a slow replay.
Three moves came in the first two minutes, and three once the doubt of the old holders had expired. Nobody was evicted, no OSD was marked down, and Ceph held no election.

**Cause.** Where cores are short, a holder's own work makes its beacons late, and a late gap that stalls do not explain counts whole. So an idle standby looks twice as good.
Before G491's mend ([266](266-judging-by-lost-time.md)) one late beacon barred a standby, which probably hid this.

**Tried.** With a standby that must have run four times as long, or lost under 0.35 s, ranks still moved three times in five minutes.

**Mend.** Lateness that most other holders share is not held against a holder. Stalls still are ([310](310-comparing-holders-with-holders.md)).

**What remains.** If only one rank has work, each server may be tried once an hour. The hour has not been run again.
No rule can end that. One holder is late and the idle standbys are punctual, both when that holder is ill and when any server would be as late with its work. The beacons are the same until a standby has had the rank.
A rule that kept the rank in the second case would leave it with the ill holder in the first. `the_only_busy_rank_of_an_overloaded_cluster_stays` in `crates/monitor/tests/monitors/service.rs`, which is expected to fail, feeds the monitors just what `a_holder_that_is_late_alone_is_replaced_within_ten_seconds` does.
The same holds for [I13](bug-I13-a-run-of-programs-did-not-count.md).

**Test.** `punctual_standbys_take_no_rank_while_work_makes_most_holders_late` and the three after it, among the monitors' tests.
The case `overload_on_ceph_marks_no_osd_down_and_calls_no_election` fills every core for ten minutes, so CI does not run it. It is marked as expected to fail until it has passed at that length.

**Cost.** A holder that is late for a reason of its own keeps its rank while most others are late too. Not measured.
