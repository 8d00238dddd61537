# E1334. A rank that is taken over while rank 0 is down enforces no quota

State: partly mended

**Found by.** It was known, and only documented.

**How it showed.** In the simulator, such a holder let every file into a tree that had room for four.

**Cause.** What a rank had heard from rank 0 was only in its memory.

**Mend.** Each rank journals the limits, and what the others use whenever that has changed its room by an eighth. A successor starts from those. Journaling every report would cost each rank five records a second under any load.

**Cost.** Every rank's ledger, and so each checkpoint, has an entry for each quota.

**The rest.** Only rank 0 added usage up, so while it was down each rank of a tree could use the room that was left. A rank that has not been polled for half a second now tells the others how its usage has changed since (`rank/src/quotas/unreported.rs`).
That costs five messages a second to each rank, only then. To share the room out beforehand was weighed, but that refuses writes in a tree that is not full.
What the ranks tell each other is not journaled. So a holder that starts during the outage does not learn what another's dead predecessor had added in it.

**Test.** `a_limit_binds_a_successor_while_rank_0_is_down`, with the breach `ForgottenQuotas`. `ranks_share_the_room_that_is_left_while_rank_0_is_down`, with `UnsharedRoom`, and `nothing_counts_twice_as_rank_0_comes_back`.

**What is left.** With rank 0 cut off, one rank filled a tree, and then it and a second rank were taken over. The second let 8 more files into the full tree, whose limit was 10. `successors_know_what_dead_holders_added_while_rank_0_was_down`, in the simulator, is expected to fail. No mend was tried, for lack of time, and nothing shows that none exists. A way left is for each rank to journal the usage that rank 0 last heard from it, so that its successor can tell the others the difference.
