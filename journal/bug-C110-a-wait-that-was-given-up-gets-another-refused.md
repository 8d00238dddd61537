# C110. A wait for a lock that was given up gets another caller refused

State: mended

**How it showed.** `a_signal_ends_the_wait_for_a_lock_and_leaves_none` failed once in CI. `flock -w 0.3` had timed out on one mount, the holder had unlocked, and `flock -n` on the other was refused, though nobody had the lock. With the server stalled during the wait, and the journal on a disk, the same steps failed 12 times in 150.

**Cause.** A signal ends a wait even while its request is at the rank. If the lock is free when the rank gets to it, it is granted, and the client gives it back once it hears. Before the rank refuses another caller it asks the holder whether it still has the lock, and the mount said yes without waiting for that.

**Mend.** The mount answers only when a request that its caller left has ended, and what it was granted has been given back. The same steps then failed 0 times in 150.

**Test.** `a_wait_that_was_given_up_gets_nobody_refused`. It failed 5 times in 6 without the mend, and passed 20 times in 20 with it. The first test is unchanged.

**Cost.** A refusal can wait for another node's abandoned request, within the 3 s that any holder has to answer.

**Review.** Two nodes that each give up a wait for the other's lock then stalled for 3 s: [A112](bug-A112-given-up-waits-wait-for-each-other.md). From reading, a later withdrawal cannot replace one that is still running, since each has the file's turn.
