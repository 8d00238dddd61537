# C1019. `execve` with a close-on-exec descriptor hangs on Linux 6.1.170

State: mended

**How it showed.** It did so with a lock that had been used several times, with held bytes, or under `rankfs limit`.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** That kernel sends the FLUSH while it holds a lock which most files of `/proc` need, and the mount waited for one of those.

**Mend.** Those looks first ask `statm`, which never blocks, whether the thread has no code. And a FLUSH no longer waits for a limit.

**Test.** `an_exec_that_closes_a_lock_and_held_bytes_ends`, which can fail only on such a kernel.

**Cost.** One more read of `/proc` for an unlock in a loop.
