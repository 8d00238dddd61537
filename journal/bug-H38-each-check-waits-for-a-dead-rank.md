# H38. A job on a healthy rank waits for a dead one at each level of its path

State: mended

**How it showed.** Two runs of `rankfs chaos` at `0375573`, on a machine with few other tasks, had 117 faults and 918,470 calls between them. The one on RADOS (seed 159002) kept every promise.
In the one on the local store (seed 159001), one `open` by a bystander took 403 ms, where 250 are allowed. Rank 0 was being taken over, and the call's own rank was well.

**Cause.** Two waits can come to that much. Both have been staged.
- Once in 2 s, the kernel's check of a directory gives its rank 50 ms before a shadow is asked (`mount/src/ops/checks.rs`, from the mend of H9). That is for each directory, even if the rank is known to be down. Seven directories on a dead rank came to 0.37 s.
- A client's patience with a connected rank doubles after each false alarm, up to 800 ms (`client/src/machine/shadows.rs`). In that run two calls of one mount each took 0.40 s, while a successor had taken its connection and was not yet active. That fits three false alarms, but the record does not show them.

**Mend.** A check gives the rank 25 ms. Once one has waited in vain, no check on that mount waits for a directory's counts for 2 s, so a path pays once however deep it is. The client's patience grows to 160 ms at most.
A check still gets its mode and owner from the directory's rank or from a shadow, under a lease, so none is staler than before.

**Test.** `reads::a_rank_that_was_slow_and_then_falls_silent_holds_a_path_up_for_under_200_ms` among the client's tests, and `after_one_check_has_waited_in_vain_the_next_does_not_wait` among the mount's.
The cases `a_call_waits_for_a_dead_rank_at_each_check` and `a_call_waits_for_a_stopped_rank_at_each_check` compare times, so they are run by hand. Sixteen levels down, their longest calls took 0.84 s before the mend, and under 0.04 and 0.09 s after it.

**Cost.** A rank that serves a client nothing for 160 to 800 ms now costs each rank that the client is connected to one query for each waiting step of a path, which it used to do only beyond 800 ms. No further sessions are opened.
For 2 s after a slow answer, each check of a directory whose counts are not cached reads its caller's stack. Neither was measured.

**Review.** Both cases fail on the old program and pass. They keep the limit of the earlier one, with twice the depth and twice the calls. While rank 0 was stopped for 150 ms again and again, 1,646 changes of mode on one mount were each obeyed at once on another, whose `stat` was right too.
