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
`older_segment_after_every_daemon_has_died`, which holds the bookmark back to stage that instant.

**Cost.** One write of the manifest in each planned handover, up to ten small writes a second for each busy rank, and one more read in
a takeover, beside the manifest's seal. Not measured.

**Review.** The test of a holder that stops fails when the manifest is not written at a handover. On a real cluster under load, holders were
frozen, replaced and woken, a rank was drained and another added, and holders were killed. The bookmark stopped no rank, and `journal verify` passed throughout.

**Tried and failed.** Counting a record as durable only once the bookmark has it does close what is left: the test above then sees the rank
stop. But each safe reply then takes two trips to the store, and `each_change_of_a_series_takes_one_trip` in
`crates/sim/tests/sim/slow_store.rs` took 20 s where it allows 13. So that was not kept.

A parallel second copy was then built whole. Each frame with records also replaced the contents of one object, and was durable once both writes were back. A successor sealed that object, appended
its frame if the journal lacked just that, and stopped if it lacked more. That closes what is left: the test above passed, as did 381 of the simulator's 382 tests and 81 of the database's 83. It was not kept, for what it broke:
- A crash can leave the copy ahead of the journal, and no successor can tell that from an older segment, so it must take the frame. A stalled journal then no longer loses its first append. But that is how the cases stage
  lost early replies and replays. Of four that were run, `lost_rename_is_not_told_to_its_file` broke, and E13's passed without losing its append. In the simulator, `rarer_breaches_of_the_rules_for_intents` no longer noticed a breach.
- A warm takeover took six operations where a test allows five, and a test of a small store had no room for the frame twice.
- On the local store a `mkdir` and `fsync` took 12.5 and 29.5 ms where they took 5.3 and 9.6, in two runs each on a disk. The machine was very busy, and the new program less optimised.
- Every change would wait for the OSDs of two objects.

Any mend that takes one trip has the first of these, since its evidence can land without the append. To keep it, every test that stalls a journal must stall the copy too, and be seen to notice its defect again.
