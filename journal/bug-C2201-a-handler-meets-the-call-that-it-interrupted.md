# C2201. A signal's handler that calls the C library hangs or aborts the program

State: mended

**Found by.** The tester of [C1907](bug-C1907-a-call-in-a-signals-handler-aborts.md)'s mend, which is a model, on real processes. `938540b6` hangs too.

**How it showed.** A loop took a lock, wrote and unlocked. Its handler of SIGTERM called `exit`, and an exit handler closed the file. Ten of ten programs hung, and kept their locks. And a handler's `rankfs_fsync` aborted or hung its program about once in 500 signals.

**Cause.** A handler could run between two steps of a call. That call then had turns and locks which the handler's call waited for. It could also land in tokio's own code, which had a cell borrowed or a mutex taken.

**Mend.** As in the kernel, and as through a mount, no handler runs amid a call (`capi/src/interruptions.rs`). After 50 ms the signals that have no handler are let through, so a program that waits can still be ended or stopped.
Only a wait for a lock lets handlers run. It goes on as a task of the library's threads, and its caller sleeps on a futex, where it holds nothing.

**Rejected, on paper.** Every long call could go on in another thread while the handler runs. But an exit handler may free the buffer that such a write is still reading, or the client itself. A lock's task has neither.

**Cost.** A handler waits for a call that a takeover or an outage holds up, as it does through a mount. One that has not been installed yet when a call is 50 ms old can still land in that call. A call changes the mask twice in all, and not twice for each step. Not timed.

**Test.** Three cases. Two failed before. The third guards what must stay: that a signal with no handler ends a wait.
