# E1750. A new holder of rank 0 forgets what a dead rank uses of a quota

State: mended

**Found by** a reviewer (a model), among the timers that stand in for an answer.

**How it showed.** By reading. If rank 0 was taken over while another rank was down, the others could use that rank's part of a quota again.

**Cause.** After 3 s without that rank's report, the new leader published sums that left it out.

**Mend.** It takes the silent ranks to use what its predecessor's journaled sums had beyond the others' reports.

**Cost.** Those sums are right only to an eighth of the room that was left.

**Test.** `a_new_leader_does_not_forget_what_a_dead_rank_uses`.
