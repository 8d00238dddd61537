# E2. A slightly older copy of the last segment is accepted

State: partly mended

**How it showed.** The cluster was stopped, and the journal's last segment was replaced by a copy that was a few seconds old. The
rank served without 100 synced files, and `journal verify` and `check` passed.

**Cause.** Only the manifest knew how far the journal had come, and it is told every 30 s.

**Mend.** A holder that hands over or stops writes the manifest while it journals the handover, and `rankfs down` now asks it to. So after a clean stop no older
copy passes. If it dies, the monitors have its last beacon and a standby has its own reading
([E1](bug-E1-journal-that-went-back-is-served.md)). What is left is a copy that lacks only what no survivor has heard of: the last
0.2 s if the holder, its standby and its witness died together, or the last 30 s if every monitor died with them. The store is
then byte for byte what an earlier crash would have left. Only a second write before each safe reply could tell them apart.
Clients know better, but one that could stop a rank by its word could stop it at will.

**Test.** `a_holder_that_stops_leaves_word_in_the_manifest` and `the_monitors_remember_how_far_dead_servers_had_come` in
`crates/sim/tests/sim/lost_history.rs`.
The case `older_segment_after_every_daemon_has_died` shows what is left, and is expected to fail.

**Cost.** One write of the manifest in each planned handover, beside the last append. Not measured.

**Review.** The test of a holder that stops fails when the manifest is not written at a handover. No mend was found for what is left.
