# C641. Renames that fail in their walk escape a limit

State: open

**How it shows.** A job whose renames all name missing directories made 631 a second under a limit of 4. Its other calls are held as ever.

**Cause.** The mend of [C640](bug-C640-a-limited-jobs-renames-hold-up-others.md) brought it. A thread that has had its turn is noted until it takes the kernel's locks. A rename that fails sooner never takes them, so the thread's next walks pass too.

**Remedy.** Cancel the job. A mend would drop the note when a request of the walk fails or finds nothing. That has not been tried.

**Test.** The case of C641 in `cases/purges_and_limits.py`.
