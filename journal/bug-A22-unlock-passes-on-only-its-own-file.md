# A22. An unlock passes on only its own file

State: mended

**How it showed.** Jobs that locked `state.lock`, rewrote `state` and exited lost a sixth of their updates, with no fault. A killed SQLite writer left half a transaction, since its lock went before its journal was committed.

**Cause.** An unlock committed one inode.

**Mend.** Before a lock is given up or made a shared one, its *job* commits all that it wrote. On a mount that is the process that took the lock or gives it up, for an `flock` the one that opened the file too, and their descendants as far as those wrote while the lock was held (`mount/src/jobs.rs`). In the C library it is the whole connection. The unlock fails if writes under the lock were lost.

Committing all of the user's files would be simpler. But one user runs most jobs on a node, and each unlock would wait for the others' uploads, and for their dead ranks.

**Test.** `a_lock_passes_on_the_open_file_beside_it`, `a_job_that_exits_passes_on_its_other_files_before_its_lock` and `a_dead_rank_holds_up_no_lock_of_a_job_that_never_used_it…`, and three cases.

**Cost.** The mount reads `/proc/PID/status` about once a second for each thread that writes or locks, and for its ancestors. An unlock waits for its job's outputs. Neither was measured.

**What is left.** An unrelated process that writes on the holder's behalf must `close` or `fsync` by itself.

**Review.** A holder's `close` came to leave its `flock` held for long: [C26](bug-C26-flock-outlasts-its-close.md). Four SQLite writers with a write-ahead log on one mount lost no update. A daemon that had outlived the lock's taker was left out: [A43](bug-A43-daemons-writes-are-not-passed-on.md).
