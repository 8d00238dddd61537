# C651. Waiters for a lock lose their order while their rank is silent

State: partly mended. The rest has a proof

**How it showed.** The guide promised that waiters are served in order, "and through a takeover". In the outside check, four jobs took turns at one `flock`, and one that had asked up to 3 s later got it first.
Each time that was traced, the rank's holder had limped, been cut off or died meanwhile. It needs no load: with four waiters on four mounts, and the server stopped for 0.8 s or 2.5 s, two turns of six were served as 2, 0, 1, 3.
The lock still excludes, and everybody gets it in the end.

**Cause, from reading `rank/src/lock_waiters.rs`.** The queue is only in memory, and a place goes if it is not renewed within 300 ms. That time also runs while it is the rank that is silent, and a successor begins with no queue.
Waiters say how long they have waited, so the order comes back once all have renewed. But an unlock that is served before then calls whoever is back first.

**Half mended.** Time by which the rank's own tick is late no longer counts against a place. Two turns with a pause of 0.8 s were then served in order, but two of four with a takeover were not.

**Mend.** A queue whose first member has already waited is being made anew, after a takeover or a move. For one period of renewal it calls nobody, and no lock on its file is granted. A successor also waits for the clients' hellos before it grants any (`rank/src/rank/file_locks.rs`).
The waiter's query waits for that, and is not told to come again: a slow one would lose its place each time, and starve.

**Cost.** Up to 150 ms more for a contended lock after a takeover or a move. If a client is absent, any lock waits until 0.53 s after the seal, as contents do.

**What cannot be mended.** A waiter whose own node is silent when its turn comes is passed over. The rank cannot tell it from a dead one, and to wait for it would stop the whole queue for each dead node. It gets its old place back on its return.

**Test.** `the_longest_waiter_is_served_first_though_it_is_the_last_to_reach_a_successor`, in the simulator. `waiters_keep_their_order_while_the_holder_is_silent` failed in three runs of three, and now passes its 16 turns. It needs a quiet machine, and is run by hand.
`a_paused_waiter_keeps_its_turn` is expected to fail.
