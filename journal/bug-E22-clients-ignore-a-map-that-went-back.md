# E22. Running clients wait for ever after the rank map has gone back

State: mended

**How it showed.** Every daemon was down, and `rank-map` was replaced by an older copy. The cluster came up healthy, but a client that
had been running all along never found the new holder.

**Cause.** The second copy of the map ([E19](bug-E19-older-rank-map-passes-for-the-latest.md)) lacks takeovers, so the monitors gave
versions again. A client ignored every map whose version it had already seen.

**Mend.** A client also takes a map in which any rank has a higher epoch than it knows. The store refuses a holder whose epoch it has seen,
so one that serves has a higher epoch than any that served before.

**Test.** `clients_follow_a_rank_map_that_has_gone_back_past_takeovers_which_they_saw` in `crates/sim/tests/sim/lost_history.rs`.

**Cost.** None.
