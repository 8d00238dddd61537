# C3021. A move or a takeover lets a newcomer pass a lock's whole queue

State: mended

**Found by** a tester, which is a model.

**How it showed.** Four nodes took turns at one `flock`. In about half of 25 moves or takeovers, the one that had just unlocked got it again, ahead of three waiters.

**Cause.** A queue counted as being made anew only once one of its members had come back, and those sleep for up to 0.1 s between renewals.

**Mend.** A successor grants no lock until 0.15 s after the last welcome, and a rank grants none for 0.3 s on an inode that a transaction has just written. Before any grant, the waiters that could have those bytes are called. The first build lacked that: the queue was whole, but the newcomer's task woke first, and nobody had been called.

The second build passed its scripts, and still failed the tester's in 7 of 25 moves. The first guess was a kept lock. But the longest waiter was now served while its own renewal was still held up at the rank, and that renewal then put it back at the head. A renewal that has been held up no longer makes a place.

Marking only the files that arrive with locks was considered. It misses a move between an unlock and the next grant, which is half of the time if each turn is short.

**Test.** The two `a_newcomer_does_not_pass_…` in `crates/sim/tests/sim/file_locks/timers.rs`, with the breach `QueueIsPassed`, and `a_waiter_that_has_been_served_does_not_get_its_old_place_back`.

**Cost.** Those waits, for each lock that is asked for just then.
