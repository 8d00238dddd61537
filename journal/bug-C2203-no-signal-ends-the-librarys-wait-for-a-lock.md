# C2203. No signal ends the C library's wait for a lock

State: mended

**Found by.** A tester of the clients, which is a model, on real processes.

**How it showed.** `alarm(1)` before `rankfs_flock`, with a handler that lacks `SA_RESTART`, is the usual limit on a wait. The call waited on. The header says that it is like flock(2), which gives EINTR.

**Cause.** The library never gave a wait up.

**Mend.** The waiting thread sleeps on a futex with the program's own mask ([C2201](bug-C2201-a-handler-meets-the-call-that-it-interrupted.md)). If a signal ends that with EINTR, or one that would have has come in the call's first 50 ms, the wait is withdrawn as a mount's is, and gives EINTR.

**Tried and failed.** At first the thread kept signals blocked, and looked for pending ones every 50 ms. A second tester showed that in a program with two threads the alarm then went to the other.

**Review.** That tester checked the second mend. In a call's first 50 ms a signal for the whole process still goes to another thread, if there is one. POSIX lets any thread take such a signal, and flock(2) then waits on too.

**Cost.** A program with such a handler must expect EINTR, as from flock(2). The changelog says so.

**Test.** `a_signal_ends_the_librarys_wait_for_a_lock_unless_it_restarts_calls`, which failed before.
