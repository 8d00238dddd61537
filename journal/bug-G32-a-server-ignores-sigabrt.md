# G32. A server ignores `kill -ABRT`

State: mended

**How it showed.** In a review of [G23](bug-G23-a-request-kills-every-holder.md). A server that was sent the signal, as for a core dump or by a supervisor, still ran 20 s later.

**Cause.** G23's handler returned. `abort` then raises the signal again, but a sender from outside does not.

**Mend.** The handler ends the process. It first waits for the watchdog only if the signal came from `abort`, so one from outside accuses no task. It stops waiting once no task is running, as after a crash on another thread.

**Test.** The case `server_ignores_the_signal_to_abort`, which failed before.

**Cost.** It now waits for up to 4 s and not 2, since a report was lost if the store took over a second. So a server that has crashed in a task is restarted that much later. Its rank moves no later.

**Review.** Under load, four holders in turn were sent the signal, two as a process and two to one thread, which is how `abort` sends it. Each ended within 0.05 s, no task was accused, and no answer was wrong.
