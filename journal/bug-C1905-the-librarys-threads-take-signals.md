# C1905. The C library's threads take the program's signals, and a cancellation aborts it

State: mended

**Found by.** A tester, which is a model, on real processes. `938540b6` has it too.

**How it showed.** A program with one thread blocked SIGTERM while it wrote a checkpoint. The signal killed it all the same, and the accepted write was gone. And `pthread_cancel` of a thread that waited in `rankfs_flock` aborted the process.

**Cause.** Our threads inherited their starter's mask, so the kernel gave the signal to one of them. A cancellation unwinds through Rust's frames.

**Mend.** Each step of a call runs with signals blocked, so whatever thread it starts has them blocked, tokio's too. A call that waits takes signals as before. Cancellation is off for the length of a call, and acts at the program's next cancellation point (`capi/src/interruptions.rs`).
Blocking them as each thread starts would have left a window, and would have needed every place that starts one.

**Cost.** Two system calls for each step of a call, even one that the cache answers. Not timed.

**Test.** The two cases of C1905, which failed before.
