# A25. A file is purged just after it was opened

State: mended

**How it showed.** A node was paused for 13 s, and not evicted. An `open` then succeeded, and the file was purged under it.

**Cause.** An answer to the census stayed good for the whole pass. Only a wait of 4 s stood for the opens that came after it.

**Mend.** The census names its candidates. A client's answer says which it holds, and it drops the cores of them all from its cache. The rank leases none of those cores, and spares any
that is read, as an open does (`rank/src/coherence/unclaimed.rs`). Each step of the purge looks at that afresh. So every open is either in an answer or seen by the rank, and the wait now only makes it rare for one to fail.
Two neighbours went with it. A `create` checks its file again if a census came between the reply and the hold. And a client never forgets where a file went while it holds it, since its stub may go.

**Test.** `censuses::a_file_that_is_opened_after_its_client_has_answered_the_census_stays` in the simulator, which `breaches::stale_census` shows to fail without the sparing, and the two cases. `connections::the_route_to_a_held_file_outlasts_any_number_of_other_moves`, among the client's tests, is for the second neighbour. The first has no test.

**Cost.** New messages. Every session is now sent every candidate, at a byte or a few each, where it used to send all that it had open. So the cost grows with deletions times sessions. That was not measured.
A round takes a million candidates at most.

**What is left.** If a file is made, removed by another node and purged before its maker has read the reply, the `create` fails with ESTALE.

**Review.** Somebody else read it for opens from the cache, under a directory's lease, through a stub, during the purge's own transaction, by a new session and after a takeover, and found no way past it. Both cases passed. The test of the route was added, and seen to fail without its mend.

Another reader tried it on three ranks, with a plain, a confined, a squashed and a read-only mount. Each held files by a descriptor, by `O_PATH` and by a mapping alone. The files were removed, with their directory too, replaced, closed by `chmod`,
and moved or linked out of the path and across ranks before their removal. Purges then ran through a pause of one mount, a takeover and a drain. None of the 96 was lost.
