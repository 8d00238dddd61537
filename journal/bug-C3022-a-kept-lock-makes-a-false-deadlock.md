# C3022. A process that holds no lock gets EDEADLK in a takeover

State: mended

**Found by** a tester, which is a model.

**How it showed.** A process locked and unlocked a file in a loop, and then waited for another. That one's owner waited for the first file, whose holder had gone silent. One of them got EDEADLK.

**Cause.** The client still kept the lock that its owner had given up, and passed the waiter's mark on to that owner.

**Mend.** A mark is passed on only if the owner really has all of that lock, in that mode. A true deadlock is still found, since each waiter sends its mark again.

**Test.** `a_waiters_mark_goes_only_to_an_owner_that_really_has_the_lock`, in `crates/sim/tests/sim/kept_locks.rs`.

**Cost.** None.
