# E1229. A holder that loses its manifest and its last segment at once drops that segment's records

State: mended

**Found by** a model, while it mended [E1215](bug-E1215-a-holder-drops-a-lost-segment.md).

**How it showed.** Both objects are missing, or cannot be opened. The holder stops at its next append, and a repair then reports a gap for all that the segment had, synced changes among them.

**Cause.** Only the manifest shows a holder that the rank is still its own. Without either object, it sees just what a frozen holder sees after a restore has erased the rank.

**Mend.** The fences show it too: a successor or a repair seals them, and a restore erases them. If the manifest is lost and they still have the holder's epoch, it leaves a checkpoint of all its memory under a spare, and only then stops. It does so however it finds the manifest lost, so a journal that was damaged unnoticed costs nothing either. That replaces the same step at a repair's request. A repair no longer waits for an answer from a holder that has stopped so.

**Wrong guess.** This was first given up because a frozen holder would write a rank's objects into a restored store. It writes none there, since it finds no fence.

**Cost.** A holder without a manifest stops one checkpoint later. If it dies or is replaced first, its memory is gone, as with any lost segment.

**Test.** The cases of E1229, and the last three tests of the database's `lost_segments.rs`.
