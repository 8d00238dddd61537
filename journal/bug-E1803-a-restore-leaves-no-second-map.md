# E1803. A restore leaves the rank map without its second copy

State: mended

**Found by** a tester (a model), as a lead.

**How it showed.** Straight after a restore, `repair` reported `map-copy` as damaged.

**Cause.** The restore deleted it, and left its making to the first monitor.

**Mend.** The restore stores it.

**Cost.** None.

**Test.** `a_store_that_has_just_been_restored_needs_no_repair`.
