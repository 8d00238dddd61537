# G36. A call hangs after its mount was at the limit on threads

State: mended

**How it showed.** In a review of [G9](bug-G9-the-limit-on-threads.md). An idle mount could start no thread for three seconds. A call that began meanwhile still hung a minute later.

**Cause.** If tokio cannot start a thread, it queues the work for those that it has, and tries again only when more work comes. An idle mount has two, which never come free.

**Mend.** The mount hands each of its pools an empty job each second. That keeps one thread spare, and starts another as soon as there is room.

**Test.** The case `call_hangs_after_its_mount_was_at_the_limit_on_threads`, which failed before.

**Cost.** Five threads, which each wake once a second. While the limit lasts, calls that need more threads may wait.

**Review.** A reading of the change found no fault, and its test passed once more. No other attack was staged.
