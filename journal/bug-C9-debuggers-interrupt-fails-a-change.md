# C9. Ctrl-C in a debugger fails a change that happens

State: mended

**How it showed.** A traced program got SIGINT while its `mkdir` waited, and was let go on without it. The call failed with EINTR, and its repeat with EEXIST.

**Cause.** The mount took any pending signal with a fatal default for a kill, but a tracer can withhold it.

**Mend.** For a traced thread only SIGKILL counts.

**Test.** `only_a_signal_that_will_kill_counts`, and the case `interrupt_in_a_debugger_fails_a_change_that_happens`.
On a busy machine that case once broke, because its program ended before the signal came, most likely since the holder had not stopped yet. It now waits until every thread of the holder has, and the program waits for its signal. Its verdict is the same.

**Cost.** Under a debugger or `strace`, only SIGKILL ends a wait for a rank that is down.
