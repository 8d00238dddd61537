# E2. A slightly older copy of the last segment is accepted

State: partly mended

**How it showed.** The cluster was stopped, and the journal's last segment was replaced by a copy that was a few seconds old. The
rank served without 100 synced files, and `journal verify` and `check` passed.

**Cause.** Only the manifest knew how far the journal had come, and it is told every 30 s.

**Mend.** A holder that hands over or stops writes the manifest while it journals the handover, and `rankfs down` now asks it to. So
after a clean stop no older copy passes. If it dies, the monitors have its last beacon and a standby has its own reading
([E1](bug-E1-journal-that-went-back-is-served.md)). For when they all die too, the holder raises the epoch of an empty object, the
bookmark, to the journal's durable length, at most ten times a second (`database/src/bookmark.rs`). A successor, `journal verify` and
`check` stop if the journal is shorter.

What is left is a copy that lacks only what came after the bookmark last moved: 0.1 s and one write. The store is then byte for byte
what an earlier crash would have left. Only a second write before each safe reply could tell them apart, and not even that if the
bookmark goes back too. Clients know better, but one that could stop a rank by its word could stop it at will.

**Test.** `a_holder_that_stops_leaves_word_in_the_manifest`, `the_monitors_remember_how_far_dead_servers_had_come` and
`the_store_remembers_how_far_the_journal_had_come_when_every_daemon_died` in `crates/sim/tests/sim/lost_history.rs`. There,
`the_store_remembers_a_change_from_the_instant_in_which_every_daemon_died` shows what is left, and is expected to fail. So is the case
`older_segment_after_every_daemon_has_died`, which passes or not by its timing.

**Cost.** One write of the manifest in each planned handover, up to ten small writes a second for each busy rank, and one more read in
a takeover, beside the manifest's seal. Not measured.

**Review.** The test of a holder that stops fails when the manifest is not written at a handover. On a real cluster under load, holders were
frozen, replaced and woken, a rank was drained and another added, and holders were killed. The bookmark stopped no rank, and `journal verify` passed throughout.

**Tried and failed.** Counting a record as durable only once the bookmark has it does close what is left: the test above then sees the rank
stop. But each safe reply then takes two trips to the store, and `each_change_of_a_series_takes_one_trip` in
`crates/sim/tests/sim/slow_store.rs` took 20 s where it allows 13. So that was not kept. Writing each frame to a second object at the same
time would take one trip and twice the bytes, and has not been tried.
