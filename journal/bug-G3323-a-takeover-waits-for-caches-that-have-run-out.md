# G3323. After a silent store, a takeover can wait a second for caches that have long run out

State: mended

**Found by** the simulator.

**How it showed.** `the_wait_for_caches_passes_while_the_store_is_silent_too` failed when new messages changed its timing.

**Cause.** A standby dates a frame from the time at which it saw the one before. If it had read both only after the stall, that was the present.

**Mend.** It goes from the date that it gave that one, which is never later. The model of the last renewal has the same change.

**Test.** That script, unchanged.
