# B1041. Small random calls beside a scan take a mount past its bound on memory

State: mended

**How it showed.** It passed 2,504 MiB in about a minute, on `938540b6` too.

**Found by.** A tester of the mends, which is a model, on real processes.

**Cause.** A local store's worker made the buffer for each read. The small writes took the pool to its 64 threads, the scan's reads then went round all of them, and the allocator kept some 20 MiB for each. The memory stayed when all calls had ended.
The first guesses, a leak of originals and small slices that kept large buffers alive, were wrong.

**Mend.** The caller makes the buffer, as it already did on RADOS (`store/src/local/mod.rs`). After 30 s the mount had 655 MiB in place of 2,000, and 392 in place of 1,774 once idle. Those are single runs on a busy machine.

**Cost.** A read that gives far less than it asked for is copied once. Not measured.

**Test.** `the_stores_threads_keep_none_of_a_scans_memory`, and the tester's longer case by hand.
