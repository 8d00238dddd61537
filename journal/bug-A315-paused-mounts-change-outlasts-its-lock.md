# A315. A change that a paused mount was about to send lands after its lock has gone

State: mended

**How it showed.** A job had a lock at one rank, and kept setting an attribute at another. Its mount was paused just before a request left. Another node got the lock after 45 s and set the attribute. When the mount woke, its request undid that.
Thirty pauses at random moments had missed the gap, and so had cuts, after which the kernel ends the connection. With `strace` holding the send, one of two runs showed it.

**Cause.** The file's rank used to evict the client at about the same time as the lock's. [Now it does not](195-evicting-for-somebodys-sake.md), and the client had judged its lock before the pause.

**Mend.** A rank takes nothing from a connection that has been silent for 37 s, and closes it. The session stays. Before the client sends a change again, it looks at its locks.

**Test.** `a_change_is_not_taken_from_a_connection_that_has_long_been_silent`, and by hand `change_that_a_paused_mount_was_about_to_send_does_not_outlast_its_lock`.
