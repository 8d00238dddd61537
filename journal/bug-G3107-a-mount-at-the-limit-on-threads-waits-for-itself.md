# G3107. A mount at the limit on threads waits for itself

State: mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** With no room for a thread, a `tail -f` beside another node's appends stopped all the node's jobs until the limit was raised.

**Cause.** The one spare thread slept in a notice, for a page whose fill needed another thread.

**Mend.** Notices about pages, and the spill, have threads of their own, with twelve in reserve. The last eight go only to files that have one already (`kernel-cache/src/reserve.rs`).

**Test.** The tester's script, under a real `pids.max`, showed a wait of 21.7 s on 0.3.0 and 0.05 s after the mend. CI has `the_last_threads_go_only_to_work_that_is_under_way` and `followers_of_logs_hold_up_no_other_job_while_no_thread_can_start`. That case fakes the limit, and was not seen to fail on 0.3.0 in four shapes. Why not is unknown.

**Cost.** Twelve idle threads for each mount.

**What is left.** Notices about names still share the threads of the looks at `/proc`. No hang of that kind has been seen.
