# C1004. A directory's `flock` excludes no other node if the mount may not trace its job

State: mended

**How it showed.** Root's mount lacked `CAP_SYS_PTRACE`. Of 60 increments under `flock DIR` on two nodes, 13 to 40 were left.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/directory-lock-of-an-untraced-job-excludes-nobody.py`.

**Cause.** Descriptors that the mount may not see counted as none.

**Mend.** They now stand for any `flock` that `/proc/locks` shows on the directory (`mount/src/process/family.rs`, [340](340-what-proc-does-not-prove-is-unknown.md)). In a PID namespace that list lacks a lock whose taker has exited, which belongs to [C14](bug-C14-directory-flock-is-local.md).

**Test.** `an_untraced_jobs_lock_on_a_directory_excludes_other_nodes`, which fails on `938540b6`.

**Cost.** Each request of such a job reads `/proc/locks` while it has a directory open. It may wait for a lock that is a neighbour's ([C1032](bug-C1032-untraced-jobs-wait-for-neighbours-locks.md)). Not measured.
