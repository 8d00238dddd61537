# E2. A slightly older copy of the last segment is accepted

State: mended. Since [524](524-the-bookmark-beside-the-append.md) the bookmark is written beside the append, with the frame, so the second trip and the empty object that are described here have gone

**How it showed.** The cluster was stopped, and the journal's last segment was replaced by a copy that was a few seconds old. The
rank served without 100 synced files, and `journal verify` and `check` passed.

**Cause.** Only the manifest knew how far the journal had come, and it is told every 30 s.

**Mend.** A holder that hands over or stops writes the manifest while it journals the handover, and `rankfs down` now asks it to. So
after a clean stop no older copy passes. If it dies, the monitors have its last beacon and a standby has its own reading
([E1](bug-E1-journal-that-went-back-is-served.md)). For when they all die too, the holder raises the epoch of an empty object, the
bookmark, to the journal's length after each append that has records (`database/src/bookmark.rs`). A successor, `journal verify` and
`check` stop if the journal is shorter.

The bookmark first moved ten times a second, and nothing waited for it, so a copy that lacked only the last 0.1 s still passed. Now a record counts as durable only once the bookmark covers it.
- Appends go on meanwhile, and up to three moves overlap. The lease and its fences rest on appends, as before.
- A predecessor may have died between an append and its move. So a new holder has no lease until its own first move is back, which leaves beside its first append.
- A move that fails is tried again, and `status` names a bookmark that fails or is silent. One that is lost or unreadable is made again by the next move.
- A handover does not wait for it. Beacons and the manifest still say how far the journal itself has come.

If the bookmark is put back or deleted together with the segment, the store is what an earlier crash would have left. No evidence in the store can show that, just as with a whole pool that is put back.

**Test.** `a_holder_that_stops_leaves_word_in_the_manifest`, `the_monitors_remember_how_far_dead_servers_had_come`,
`the_store_remembers_how_far_the_journal_had_come_when_every_daemon_died` and `the_store_remembers_a_change_from_the_instant_in_which_every_daemon_died`
in `crates/sim/tests/sim/lost_history.rs`, and `crates/database/tests/database/bookmark.rs`. Three older tests had to change:
- `each_change_of_a_series_takes_one_trip` in `slow_store.rs` is now `each_change_of_a_series_takes_two_trips`. Its ten changes may take 23 trips where they had 13, so the margin is still three. They take 20.3.
- `tear` in the database's `damage.rs` made a torn append out of one that had been acknowledged. That is now noticed as an older copy, so it also takes the bookmark back by as much as it tears off.
- The case `older_segment_after_every_daemon_has_died` put the bookmark back too, to stage a bookmark that lagged. It now keeps the bookmark from being written, and the sync must wait. It fails without the mend, and is run by hand.

**Cost.** Whatever waits for a durable record takes two trips to the store, where it took one: a safe reply, an `fsync`, another client's sight of a change, each step of a transaction, and an early reply whose witness has failed.
On the local store the median `mkdir` and `fsync` took 22.8 and 24.5 ms where it took 10.2 and 11.4 on a disk, and 3.1 and 3.8 ms where it took 3.1 and 3.2 in memory. That is two runs each, on a very busy machine. Ceph and throughput were not measured.
There is one small write for each append with records, and a rank's changes wait for the OSDs of two objects. A planned handover writes the manifest once, and a takeover reads and moves the bookmark. No format has changed.

**Review.** The test of a holder that stops fails when the manifest is not written at a handover. On a real cluster under load, holders were
frozen, replaced and woken, a rank was drained and another added, and holders were killed. The bookmark stopped no rank, and `journal verify` passed throughout. That was before replies waited for the bookmark.
Since then, three of the four tests in `bookmark.rs` were seen to fail when nothing waits for it. In the simulator a bookmark was silent for 200 s, with and without witnesses, through a kill, a handover and broken connections.
No rank moved without cause and no change was lost, but it showed [E36](bug-E36-a-silent-bookmark-counts-as-the-clients-silence.md). A successor serves nothing until the bookmark answers, so do not hand over a rank that waits for it.
Three runs of `rankfs chaos` on Ceph, with faults of OSDs and about 100 takeovers, lost nothing and stopped no rank. The machine was starved, so they say nothing about stalls. Restores and `journal abandon-tail` were only read.

**Tried and failed.** To keep to one trip, a parallel second copy was built whole. Each frame with records also replaced the contents of one object, and was durable once both writes were back. A successor sealed that object, appended
its frame if the journal lacked just that, and stopped if it lacked more. That closes the gap too: the last test of `lost_history.rs` above passed, as did 381 of the simulator's 382 tests and 81 of the database's 83. It was not kept, for what it broke:
- A crash can leave the copy ahead of the journal, and no successor can tell that from an older segment, so it must take the frame. A stalled journal then no longer loses its first append. But that is how the cases stage
  lost early replies and replays. Of four that were run, `lost_rename_is_not_told_to_its_file` broke, and E13's passed without losing its append. In the simulator, `rarer_breaches_of_the_rules_for_intents` no longer noticed a breach.
- A warm takeover took six operations where a test allows five, and a test of a small store had no room for the frame twice.
- On the local store a `mkdir` and `fsync` took 12.5 and 29.5 ms where they took 5.3 and 9.6, in two runs each on a disk. The machine was very busy, and the new program less optimised.
- Every change would wait for the OSDs of two objects.

Any mend that takes one trip has the first of these, since its evidence can land without the append. To keep it, every test that stalls a journal must stall the copy too, and be seen to notice its defect again.
