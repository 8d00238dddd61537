# C1907. A call of the C library in a signal's handler aborts the program

State: mended

**Found by.** The tester of [C1905](bug-C1905-the-librarys-threads-take-signals.md)'s mend, which is a model. The bug is older than that mend.

**How it showed.** A program waited in `rankfs_flock`, and its handler of a signal called `rankfs_fsync` to save its output. The process was aborted.

**Cause.** tokio refuses to block a thread that it has blocked already.

**Mend.** Such a call runs on a thread of its own, as one from an exit handler does. Since C1905 a handler can interrupt a call only between its steps. The library's calls still allocate, so they are no safer than `fflush` in a handler that has interrupted `malloc`.
That was not enough, and [C2201](bug-C2201-a-handler-meets-the-call-that-it-interrupted.md) has replaced it.

**Cost.** A thread for each such call.

**Test.** `a_signals_handler_can_sync_while_its_thread_waits_in_a_call`, which failed before.
