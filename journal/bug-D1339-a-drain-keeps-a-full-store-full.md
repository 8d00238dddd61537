# D1339. With a drain under way, a full store can never be emptied

State: mended

**Found by.** Two testers, which were models, on real processes.

**How it showed.** The drain waited for room, and deleting the files that it had moved freed none.

**Cause.** A deleted file was kept while any of its former ranks was being drained ([D9](bug-D9-waiting-drain-stops-freeing.md)), because that rank's clients may have left it.

**Mend.** They leave only once the rank has closed, and by then nothing is left to move. So until then it drops stubs like any rank. It journals that it is closing before it asks anyone to leave, since a successor begins the drain's stages afresh.

**Cost.** A drain takes one more pass over the rank's stubs.

**Test.** `a_drain_that_cannot_move_on_keeps_only_open_files_from_being_purged`, and `a_rank_that_has_closed_drops_no_stub` with the breach `CensusAfterClosing`.
