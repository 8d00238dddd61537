# G6. If nobody reads the log, junk connections hang the servers

State: mended

**How it showed.** Standard error was a pipe whose reader had stopped. A stranger's connections were logged until it was full, and the servers hung.

**Cause.** Each line was written by the thread that made it.

**Mend.** A daemon's lines wait in a queue of 1 MiB for a thread of their own. Those that do not fit are dropped, and a later line says how many. A panic's message goes the same way, so that a stuck log cannot keep
a broken daemon alive. An exit or a panic waits half a second at most for the queue. `tracing-appender` has such a queue, but flushes it only in a destructor, which these daemons never run.

**Test.** `log::tests` in `admin`, and the case `stalled_log_hangs_the_servers`.

**Cost.** One more thread. `kill -9` may lose the very last lines.
