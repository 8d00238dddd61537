# E1334. A rank that is taken over while rank 0 is down enforces no quota

State: mended

**Found by.** It was known, and only documented.

**How it showed.** In the simulator, such a holder let every file into a tree that had room for four.

**Cause.** What a rank had heard from rank 0 was only in its memory.

**Mend.** Each rank journals the limits, and what the others use whenever that has changed its room by an eighth. A successor starts from those. Journaling every report would cost each rank five records a second under any load.

**Cost.** Every rank's ledger, and so each checkpoint, has an entry for each quota.

**The rest.** Only rank 0 added usage up, so while it was down each rank of a tree could use the room that was left. A rank that has not been polled for half a second now tells the others how its usage has changed since (`rank/src/quotas/unreported.rs`).
That costs five messages a second to each rank, only then. To share the room out beforehand was weighed, but that refuses writes in a tree that is not full.

**Test.** `a_limit_binds_a_successor_while_rank_0_is_down`, with the breach `ForgottenQuotas`. `ranks_share_the_room_that_is_left_while_rank_0_is_down`, with `UnsharedRoom`, and `nothing_counts_twice_as_rank_0_comes_back`.

**Two takeovers in one outage.** With rank 0 cut off, one rank filled a tree, and then it and a second rank were taken over. The second let 8 more files into the full tree, whose limit was 10.
Now a rank journals an account's usage at the last poll before it first tells of a change in it, and drops that at the next poll. Its successor tells the whole difference, and its word replaces its predecessor's.
That journals nothing while rank 0 polls. Journaling the usage all the time, to an eighth of the room, was weighed: each successor could then count that eighth twice, and refuse writes in a tree that is not full.
`successors_know_what_dead_holders_added_while_rank_0_was_down` failed before, and does with the breach `ForgottenUnreportedUsage`. `what_a_holder_and_its_successor_both_tell_counts_once` guards the other side. The store's format became 15.

**The limit.** Nobody tells a new holder about a rank that has no holder while rank 0 has none either. It also misses what a holder added in the half second after its last poll, if it died then. [The guide](../docs/quotas.md) allows for both.

**Checked** by a model that did not write it, by reading. The changed test asserts what the open one did, and its breach fails it. The journaled usage is dropped by the same poll that clears the one in memory, and a word from an earlier epoch cannot replace a later one.
