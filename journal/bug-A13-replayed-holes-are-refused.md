# A13. A successor refuses the replays of holes

State: mended

**How it showed.** A job punched 400 holes in a large file while the journal stalled, and each call succeeded. The holder and its witness died. The successor refused 144 of the replays, with nobody evicted.

**Cause.** A file may have 256 cuts whose dead chunks have yet to be swept. The old holder swept between the holes. Its successor ran the replays back to back, and reached a limit that the originals never met.

**Mend.** A replay is let past that limit, and a refusal at it is never answered early, so neither outcome can differ the second time. The list stays bounded, since each replay needs the receipt of an early reply, and new holes are refused until the sweep has caught up.
The other limits that a change can meet were read for the same fault. Those on a chunk's room, on links and on attributes depend only on rows that replays rebuild. A replay already skips the limits on admission and on work.

**Test.** `cases/run PROGRAM A13`.

**Cost.** None that was measured. A refusal at the limit now waits for the journal.

**Review.** Somebody else read each refusal in `namespace/src/changes` and in the rank's admission, with those for a full store and for lost locks, and found no other limit that only a replay meets. One doubt was not staged: swept cuts are merged, so what a write is taken to overlap can depend on how far the sweep has come.
