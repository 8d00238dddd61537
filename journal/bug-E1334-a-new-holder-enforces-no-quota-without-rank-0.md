# E1334. A rank that is taken over while rank 0 is down enforces no quota

State: open

**Found by.** It was known, and only documented.

**How it showed.** In the simulator, such a holder let every file into a tree that had room for four.

**Cause.** What a rank had heard from rank 0 was only in its memory.

**Mend.** Each rank journals the limits, and what the others use whenever that has changed its room by an eighth. A successor starts from those. Journaling every report would cost each rank five records a second under any load.

**Cost.** Every rank's ledger, and so each checkpoint, has an entry for each quota.

**What is left.** Only rank 0 adds usage up. While it is down, each rank of a tree can use the room that was left. Ranks would have to report to each other, or to share the room out beforehand, which refuses writes in a tree that is not full. `ranks_share_the_room_that_is_left_while_rank_0_is_down` shows that, and is expected to fail.

**Test.** `a_limit_binds_a_successor_while_rank_0_is_down`, with the breach `ForgottenQuotas`, which is the old behaviour.
