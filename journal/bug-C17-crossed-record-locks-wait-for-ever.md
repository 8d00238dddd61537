# C17. Crossed record locks wait for ever

State: partly mended

**How it showed.** Two processes each locked a byte and waited for the other's. A local disk gives one of them EDEADLK.

**Cause.** Waiters poll, and nobody knew who waited for whom.

**Mend.** Before a wait for a record lock, the mount follows its own holders and waiters, through any files. If that leads back to the caller, the call fails with EDEADLK.

**Test.** `one_of_two_processes_that_wait_for_each_other_is_told`, and the case `crossed_record_locks_wait_for_ever`.

**Cost.** Not measured.

**What is left.** A circle through several mounts is not found, which POSIX allows.

**Review.** The scene of that test hangs on the program from before the mend. From reading, a circle through a waiting `F_OFD_SETLKW` gives another caller EDEADLK, where Linux lets it wait.
