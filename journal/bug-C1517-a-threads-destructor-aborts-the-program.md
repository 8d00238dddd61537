# C1517. A call from a C++ `thread_local`'s destructor aborts the program

State: mended

**How it showed.** `rankfs_close` gave SIGABRT, and the file stayed empty.

**Found by.** A tester, which is a model, on real processes.

**Cause.** The library goes to another thread once tokio's context is gone. But its buffers and tokio's parker had first been used after the program's variable was made, so they went before it, while the context lived.

**Mend.** A thread's first call makes all of the library's variables together.

**Test.** The case of C1517, which failed on `938540b6`.

**Cost.** None.
