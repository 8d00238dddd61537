# A31. A client is never told of its eviction by a rank that has since retired

State: mended

**How it showed.** [Entry 72](72-a-drain-under-a-writer.md) admitted it. The client took the session for one that it had left: it logged and counted no eviction, and did nothing that one calls for.

**Cause.** It asked the heir only if it had changes whose fate was open.

**Mend.** It asks the heir about any session that the retired rank had welcomed.

**Test.** `an_idle_client_learns_from_the_heir_that_a_retired_rank_had_evicted_it` in `client/tests/machine/endings.rs`. The simulator no longer excuses an eviction that was not told.

**Cost.** One connection to the heir.
