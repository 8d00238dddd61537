# G37. A large read kills a mount that is at the limit on threads

State: mended

**How it showed.** Beside [G36](bug-G36-a-call-hangs-after-the-limit-on-threads.md). An idle mount could start no thread, a job read a large file, and the mount aborted.

**Cause.** Large reads are answered by four runtimes of their own. Their threads for blocking work ended when idle, and a tokio pool that has none and cannot start one panics.

**Mend.** That of G36 keeps a thread spare in each.

**Test.** The case `large_read_kills_a_mount_at_the_limit_on_threads`, which failed before. With no new thread to be had, a mount also wrote, locked, renamed, sealed and went through a takeover.
It could not start its helper meanwhile, and warned that the kernel might keep a file's old size. No wrong size was seen.

**Cost.** As in G36.

**Review.** A reading of the change found no fault, and its test passed once more. No other attack was staged.
