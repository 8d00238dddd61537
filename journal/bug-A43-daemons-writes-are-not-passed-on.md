# A43. A lock ends without the writes of a daemon that had inherited it

State: mended

**How it showed.** With no fault. A process took an `flock` and became a daemon, which wrote a file and closed the lock's descriptor. Its child closed the last copy. The lock's next holder, on another node, read the file without that write.

**Cause.** A job was its holders' descendants, and a daemon has no parent in its job.

**Mend.** At each `close` that a lock outlasts, the closer's children become holders. The kernel sends that request before it gives an exiting process's children to another parent.

**Test.** `a_daemon_that_closes_an_inherited_lock_passes_on_its_other_files`.

**Cost.** That `close` reads `/proc` once for each of its caller's threads. It needs a kernel with `CONFIG_PROC_CHILDREN`. Not measured.

**Review.** On a real cluster, a daemon that had forked twice gave up the descriptor by `close`, by `dup2` and by exiting, and its child wrote more before it closed the last copy. The next holder saw all the bytes each time.
