# C3425. A child that has its ancestor's process number hangs in the C library

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A container's first process used the library, and started a task in a new PID namespace, so both had the number 1. The task's `rankfs_connect` never returned. A daemon's worker that gets a dead ancestor's number should do the same.

**Cause,** by reading. `PerProcess` and `check_process` (`capi/src/client.rs`) know a process by its number, so the child waits for its parent's threads.

**A mend to try.** Count forks, by `pthread_atfork` or a page with `MADV_WIPEONFORK`. None has been built.

**Test.** `a_child_that_has_its_parents_number_can_connect` is expected to fail.
