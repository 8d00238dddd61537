# G34. The simulator strikes the new holder of a rank that it means to spare

State: mended

**How it showed.** Seed 77200081 of `outages` said that a healthy rank had stopped serving.

**Cause.** The fault was the simulator's. It cut a peer from the spared rank's holder, and the monitors moved the spared rank, as they may. Only the first holder was spared, so the next was killed.

**Mend.** The rank's present holder is spared too. The bystander's limit is the same, and holds through the move. A fault that was on the standby before it got the rank could still fail a seed in this way, so such faults now end at that moment. That came after the review below.

**Test.** That seed, which failed before. Later changes may move it. And `a_standby_that_gets_the_spared_rank_is_rid_of_its_faults` in `sim/src/random/storm`.

**Cost.** None.

**Review.** The seed passes. In its trace only the path between two holders is cut, so neither can be told to be at fault. The judge is unchanged, and the only faults left out are those on the server that the bystander then needs. What is left is the simulator's, not the system's.

**Review.** Of the ending of faults, by reading, and 100 seeds of `outages` around that one passed. The judge and its limit are unchanged, and nothing changes until the spared rank has moved. After that the faults are a little milder: each earlier holder stays spared, a partition that has the new holder ends for all its nodes, and the choice of an unfit standby for that rank cannot show.
