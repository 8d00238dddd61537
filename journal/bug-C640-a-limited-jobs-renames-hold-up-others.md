# C640. A limited job's renames hold up the other jobs on its node

State: partly mended

**How it showed.** Behind 16 renaming threads under a limit of 4 requests a second, another job's rename took 11.8 s.

**Cause.** The kernel has one lock for a mount's renames between directories, and each limited thread waited for its turn under it.

**Mend.** A thread that is over its limit takes its turn during the rename's walk, which its kernel stack shows, and is not put off under the locks (`mount/src/rate_limits.rs`). Its requests are charged as before.

**Test.** The case of C640 in `cases/purges_and_limits.py`. The longest of 177 renames now took 18 ms, and the limited job made 2.8 a second.

**A second mend.** Every call that makes or removes a name does likewise, since it held up a rename in its directory, and all those behind that. `a_limited_job_that_makes_names_holds_up_no_rename_in_its_directory` fails without it.

**What is left.** A limited job's first look-up of a name, or its listing, still waits under the directory's lock. A listing makes no request before it takes that. A mount that cannot see stacks waits under the locks as before: nothing tells it a walk from a check under them. `a_limited_job_holds_up_no_rename_on_a_mount_that_may_not_trace` is expected to fail.
