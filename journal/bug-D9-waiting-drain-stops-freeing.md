# D9. While a drain waits, its heir frees no deleted file

State: mended

**How it showed.** A drain waited for a file lock. A file that was deleted on the heir was never freed.

**Cause.** The heir took no census at all, since files reach it before their clients do.

**Mend.** Such a file is kept by its stub on the drained rank anyway, and [A27](bug-A27-drain-purges-an-open-file.md) covers the moment when that goes. So the heir purges as usual, and keeps only those of its own stubs for which the drained rank has a row.

**Test.** `censuses::an_heir_purges_while_the_drain_waits_for_a_lock` in the simulator, and the case.

**Cost.** During a drain, the purge of a stub at the heir reads a row of the other rank.

**The rest.** A file that was once on the drained rank, and was deleted after that had asked its clients to leave, stayed until the drain ended. Now a rank that a client holds up takes the order to expire such a stub.
After its own census it keeps the stub, and marks it as released. The heir notes that in the stub, and goes by a census that it has begun since (`namespace/src/maintenance/purge.rs`).
A rank that nobody holds up still refuses, or a stream of deletions would keep it from retiring. It costs such a file two more rounds of the purge.
The tests are `a_file_of_the_drained_rank_is_purged_while_the_drain_waits_for_a_lock`, which was expected to fail, and the breach `NoCensusAfterRelease`.

**Tried and failed.** A closed rank was made to take the order to expire a stub, and to drop it after a census of its own. The expected failure then passed, but an open file was lost: its client came to the heir after the heir's census, and left the drained rank before that one's.
The change was taken out, and `a_client_that_goes_to_the_heir_while_the_drain_waits_keeps_its_deleted_file` guards against it.

**Review.** A client was cut off during a drain, at five moments of the purge of the heir's own stub. Its file stayed, but it also did without the rule that keeps such stubs, since a stub that is passed on does not expire. So that rule still has no test, and may not be needed.
Since locks follow a drain, the case's lock no longer held its drain up. It now keeps a session that does not leave, and checks that the drain is still waiting. It fails on the program from before this mend.
