# E1750. A new holder of rank 0 forgets what a dead rank uses of a quota

State: mended

**Found by** a reviewer (a model), among the timers that stand in for an answer.

**How it showed.** By reading. If rank 0 was taken over while another rank was down, the others could use that rank's part of a quota again.

**Cause.** After 3 s without that rank's report, the new leader published sums that left it out.

**Mend.** Rank 0 journals roughly what each rank uses of each quota, and a successor starts from that. The first mend brought [E1758](bug-E1758-a-dead-rank-is-charged-what-others-freed.md).

**Cost.** An entry in rank 0's ledger for each quota and rank that uses it. Each is right only to an eighth of the room that was left.

**Test.** `a_new_leader_does_not_forget_what_a_dead_rank_uses`.
