# C20. A waiter for a lock starves behind a busy worker

State: mended

**How it showed.** A worker took a lock for a second at a time, and rested for a fifth of a millisecond. A waiter on another node hardly ever got it.

**Cause.** Waiters poll, and the lock was almost never free.

**Mend.** A rank keeps one waiter in mind for each file. Once that has been asking for 500 ms and its lock is free, other clients' requests that would be in its way wait for it, for 150 ms at most. A client does the same among its own callers. No request is refused for this.

**Test.** `a_lock_is_kept_a_moment_for_a_client_that_has_long_waited_for_it`, and the case `waiter_starves_behind_a_busy_worker`. The client's own part has no test: in the one that was tried, the waiter got in by luck without it.

**Cost.** A lock that is fought over can stand free for 150 ms in every 650. Waiters are still not served in order.
