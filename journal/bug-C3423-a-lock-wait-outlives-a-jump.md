# C3423. A wait for a lock goes on after a handler has jumped out of it

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A program limited `rankfs_flock` by `alarm` and `siglongjmp`. The wait went on, and later took the lock unknown to the program, so other nodes were shut out. After `flock(2)` the jump ends the wait.

**Cause,** by reading. The task that waits hears of a signal only when the handler returns (`capi/src/threads.rs`).

**A mend to try.** Let the library's threads only wait, and take the lock on the caller's. None has been built.

**Test.** `a_wait_for_a_lock_ends_when_a_handler_jumps_out_of_it` is expected to fail.
