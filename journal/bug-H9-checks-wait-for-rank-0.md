# H9. With `default_permissions`, jobs on every rank wait for rank 0

State: mended

**How it showed.** With rank 0 stopped, a job in a directory of rank 1 stood still.

**Cause.** The kernel's check of each directory on a path is a GETATTR, just like a `stat`'s. Only the directory's own rank has the counts and times that a `stat` needs.

**Mend.** `mount/src/ops/checks.rs` reads `/proc/PID/stack` if the rank has not answered in 25 ms, or was asked less than 2 s ago and the answer is no longer cached. A thread that is in `fuse_permission` is answered from the directory's mode and owner, which shadows have. The kernel keeps that answer for no time, so no `stat` shows it.

**Test.** The case `kernels_checks_wait_for_rank_0`, and `calls_wait_for_their_rank_and_others_go_on`, which now runs with the kernel's checks.

**Cost.** While a rank is down, a path waits 25 ms once in 2 s ([H38](bug-H38-each-check-waits-for-a-dead-rank.md)). A step through a directory that keeps changing costs a reading of the stack; not measured. The mount needs `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`, and its callers' PID namespace. Without the capabilities it warns when it starts, and paths wait as before.

**Review.** The mend was read for a way in which a `stat` gets the answer meant for a check, and none was found. The case passed. It gives its job 5 s, so a starved machine could fail it.
