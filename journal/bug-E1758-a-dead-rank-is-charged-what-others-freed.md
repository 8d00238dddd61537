# E1758. An emptied tree gives EDQUOT while an unrelated rank is down

State: mended

**Found by** a tester (a model), on real processes. It came with the first mend of [E1750](bug-E1750-a-new-leader-forgets-a-dead-ranks-usage.md), and was never released.

**How it showed.** Ranks 0 and 2 died, and a full tree on rank 1 was emptied just then. Rank 0 came back, and every write there gave EDQUOT.

**Cause.** The new leader took the old sum, less the live ranks' present reports, for the silent rank's part.

**Mend.** Each rank's part is journaled by itself.

**Cost.** That of E1750.

**Test.** `a_new_leader_charges_a_dead_rank_with_nothing_that_others_have_freed`.
