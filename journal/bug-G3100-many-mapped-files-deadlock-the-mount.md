# G3100. A job that maps 5,000 files deadlocks the whole mount

State: mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** With no fault, one job mapped 5,000 files by `O_RDWR` and stored to them. Every call on the node then waited for good. With 1,300 files and a paused rank, the helper had about 970 threads.

**Cause.** An eviction's `munmap` writes the file back with the helper's address space locked. Its first thread could then start no other, and stopped reading its pipe. The mount wrote errands to that pipe on the thread that had to answer the write-back. Evictions also had no bound.

**Mend.** One thread of the mount's deals with the helper, through a socket that never blocks, and one queue bounds all errands. The helper maps no file. See [670](670-the-helpers-errands.md).

**Test.** `a_helper_that_takes_no_errands_holds_up_no_other_job` and `evictions_at_a_silent_rank_take_few_threads_and_hold_up_no_other_errand`. On 0.3.0 the first fails, and the second hangs. The tester's two scripts no longer show it, and the helper had 58 threads in the second.

**Cost.** Each mount starts its helper at once, with eight threads in reserve.
