# C640. A limited job's renames hold up the other jobs on its node

State: partly mended

**How it showed.** Behind 16 renaming threads under a limit of 4 requests a second, another job's rename took 11.8 s.

**Cause.** The kernel has one lock for a mount's renames between directories, and each limited thread waited for its turn under it.

**Mend.** A thread that is over its limit takes its turn during the rename's walk, which its kernel stack shows, and is not put off under the locks (`mount/src/rate_limits.rs`). Its requests are charged as before.

**Test.** The case of C640 in `cases/purges_and_limits.py`. The longest of 177 renames now took 18 ms, and the limited job made 2.8 a second.

**What is left.** A mount that cannot see stacks, such as a user's own, or whose kernel checks no permissions, waits under the lock as before. A limited create or unlink still waits under its own directory's lock, and so holds up a rename of a name in that directory, and the renames behind that.
