# C651. Waiters for a lock lose their order while their rank is silent

State: open

**How it showed.** The guide promised that waiters are served in order, "and through a takeover". In the outside check, four jobs took turns at one `flock`, and one that had asked up to 3 s later got it first.
Each time that was traced, the rank's holder had limped, been cut off or died meanwhile. It needs no load: with four waiters on four mounts, and the server stopped for 0.8 s or 2.5 s, two turns of six were served as 2, 0, 1, 3.
The lock still excludes, and everybody gets it in the end.

**Cause, from reading `rank/src/lock_waiters.rs`.** The queue is only in memory, and a place goes if it is not renewed within 300 ms. That time also runs while it is the rank that is silent, and a successor begins with no queue.
Waiters say how long they have waited, so the order comes back once all have renewed. But an unlock that is served before then calls whoever is back first.

**Half mended.** Time by which the rank's own tick is late no longer counts against a place. Two turns with a pause of 0.8 s were then served in order, but two of four with a takeover were not.

**To try.** After a takeover, a rank could put off calls and waiters' grants for one period of renewal. That would add 150 ms to those waits.

**Test.** The case `waiters_keep_their_order_while_the_holder_is_silent`, which is expected to fail. It did so in three runs of three.
