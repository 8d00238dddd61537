# C84. An unlock waits for many seconds, to write back another job's stores

State: partly mended

**How it showed.** With no fault, on a busy machine. One job kept storing to a mapping of 8 MiB. Another job of the same user locked and unlocked a file, and one unlock took 21 s.

**Cause.** An unlock passes on the files that its job has mapped. If reading those from `/proc` took over 100 ms, it took all of its user's mapped files instead, with the stall of [C50](bug-C50-lock-calls-stall-together.md).
The limit was that short because a process's mappings cannot be read while `execve` closes its locked file.

**Mend.** By then such a process has no mappings and no code, which `/proc/PID/statm` shows without blocking. So it is left out, and the others get 2 s, as they do for a grant.

**Test.** The case `unlock_writes_back_a_strangers_stores`.

**Cost.** One more small read of `/proc` for each of the job's processes, and only while another job has a file mapped. Not measured.

**What is left.** After 2 s the mount still guesses, since it must not lose the job's own stores. The case `unlock_by_a_vast_job_writes_back_a_strangers_stores` shows that, and is expected to fail.

**Review.** The first case fails on the program from before the mend. With the mend it failed in one run of four, on an overloaded machine, so what is left was staged with more mappings.
