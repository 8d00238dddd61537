# G533. Under heavy overload, ranks are moved off healthy holders

State: open

**How it showed.** In an hour with six servers, Ceph, a benchmark and eight busy loops on two cores of a crowded machine, ranks moved six times: five for limping, one for a slow replay.
Three moves came in the first two minutes, and three once the doubt of the old holders had expired. Nobody was evicted, no OSD was marked down, and Ceph held no election.

**Cause, inferred.** All six servers stalled alike, for 25 to 30% of the time. But a holder's own load also makes its beacons late, and a late gap that stalls do not explain counts whole. So an idle standby looks twice as good.

**It is probably the price of G491's mend** ([266](266-judging-by-lost-time.md)), before which one late beacon barred a standby. The build before it moved no rank in seven minutes of the same case, though the machine was much less crowded by then.

**Tried.** With a standby that must have run four times as long, or lost under 0.35 s, ranks still moved three times in five minutes.

**To try.** Compare a holder with other holders, or do not count unexplained gaps while most servers stall.

**Test.** The case `overload_on_ceph_marks_no_osd_down_and_calls_no_election`, which is expected to fail for the moves. It fills every core for ten minutes, so CI does not run it. Read its verdict for elections and OSDs.
