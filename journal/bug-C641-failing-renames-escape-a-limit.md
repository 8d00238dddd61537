# C641. Renames that fail in their walk escape a limit

State: mended

**How it shows.** A job whose renames all name missing directories made 631 a second under a limit of 4. Its other calls are held as ever.

**Cause.** The mend of [C640](bug-C640-a-limited-jobs-renames-hold-up-others.md) brought it. A thread that has had its turn is noted until it takes the kernel's locks. A rename that fails sooner never takes them, so the thread's next walks pass too.

**Mend.** Only requests under the kernel's locks are excused. Whatever the walk must ask a rank waits its turn. The job now made 3.4 a second, and the longest of another job's 169 renames in C640's case took 35 ms, on a busy machine.

**Test.** The case of C641 in `cases/tools/purges_and_limits.py`.
