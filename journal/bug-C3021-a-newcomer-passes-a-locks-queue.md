# C3021. A move or a takeover lets a newcomer pass a lock's whole queue

State: partly mended

**Found by** a tester, which is a model.

**How it showed.** Four nodes took turns at one `flock`. In about half of 25 moves or takeovers, the one that had just unlocked got it again, ahead of three waiters.

**Cause.** A queue counted as being made anew only once one of its members had come back, and those sleep for up to 0.1 s between renewals.

**Mend.** A successor grants no lock until 0.15 s after the last welcome, and a rank grants none for 0.3 s on a file that has just arrived with a lock. Before any grant, the waiters that could have those bytes are called. The first build lacked that: the queue was whole, but the newcomer's task woke first, and nobody had been called.

The second build passed its scripts, and still failed the tester's in 7 of 25 moves. The first guess was a kept lock. But the longest waiter was now served while its own renewal was still held up at the rank, and that renewal then put it back at the head. A renewal that has been held up no longer makes a place.

At first every file that arrived had that wait. A tester found that each lock after a rename across ranks then took 0.3 s, and starved while such renames went on. So only a locked file has it, and for half of the time at most.

**What stays open** is a move between an unlock and the next grant, which is one round trip. The old rank could hold the move up until the called waiter has come, but a directory with several busy locks might then never move. Or the transaction could name the files that have waiters, which needs a new message. Neither was built. The lock still excludes, and the waiters keep their order behind the newcomer.

**Test.** The two `a_newcomer_does_not_pass_…` in `crates/sim/tests/sim/file_locks/timers.rs`, with the breach `QueueIsPassed`, and `a_waiter_that_has_been_served_does_not_get_its_old_place_back`. `a_newcomer_does_not_pass_the_queue_of_a_file_that_moves_between_two_holders` is expected to fail.

**Cost.** Those waits, for each lock that is asked for just then.
