# E1229. A holder that loses its manifest and its last segment at once drops that segment's records

State: open

**Found by** a model, while it mended [E1215](bug-E1215-a-holder-drops-a-lost-segment.md).

**How it showed.** Both objects are missing, or cannot be opened. The holder stops at its next append, and a repair then reports a gap for all that the segment had, synced changes among them.

**Cause.** Only the manifest shows a holder that the rank is still its own. Without either object, it sees just what a frozen holder sees after a restore has erased the rank.

**Mend.** None. If the segment still takes appends, a repair has the holder leave its checkpoint under a spare. Doing that unasked would have such a frozen holder write a rank's objects into the restored store, after which that rank could not be added again.

**Test.** `a_holder_that_loses_its_manifest_and_its_segment_at_once_loses_nothing`, which is expected to fail.
