# C21. A wait for a lock ignores signals while its rank is down

State: mended

**How it showed.** `flock -w 2` was still waiting 20 s after the servers had died.

**Cause.** The wait looked for an interrupt only after each answer.

**Mend.** It also looks while a request has been open for 200 ms. If that request is granted afterwards, the client puts back what the owner had.

**Test.** `a_dead_rank_holds_up_no_lock_of_a_job_that_never_used_it_and_a_signal_ends_a_wait_for_one_there`, and the case `lock_wait_ignores_its_timeout_while_its_rank_is_down`.

**Cost.** None. A call that gives up a lock, or makes an exclusive one shared, still waits for the rank.

**Review.** From reading: if every answer takes over 200 ms, a caller whose timer keeps firing gives up each request in turn, and so does not get even a free lock. That was not staged.

**Staged later.** With a timer of 50 ms, and a rank that ran for 3 ms in every 600, a job got its lock within 20 s. So a patience that grows with each repeat, which had been written, was taken out. A link with an even delay was not tried.
