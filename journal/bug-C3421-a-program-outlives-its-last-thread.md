# C3421. A program of the C library that ends by `pthread_exit` stays for ever

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** `main` called `pthread_exit`, and the last worker returned. The program stayed, kept its locks and ignored SIGTERM, also after `rankfs_disconnect`.

**Cause,** by reading. POSIX ends a process with its last thread. The library's threads never end, and block all signals (`capi/src/threads.rs`).

**A mend to try.** Call `exit(0)` once only the library's threads are left, and end those at the last disconnection. None has been built.

**Test.** `a_program_ends_with_its_last_thread` is expected to fail.
