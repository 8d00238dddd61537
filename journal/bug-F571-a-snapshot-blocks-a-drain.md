# F571. A snapshot blocks a drain

State: mended

**How it showed.** `rank drain` was refused until every snapshot and backup had been given up.

**Cause.** Only a rank itself could serve its part.

**Mend.** Its heir does ([287](287-a-retired-ranks-estate.md)).

**Test.** `a_drain_keeps_snapshots_and_backups_whole`, and `it_outlasts_the_drain_of_a_rank_and_of_that_ones_heir` in the simulator.

**Cost.** That entry has it.
