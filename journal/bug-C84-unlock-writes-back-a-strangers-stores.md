# C84. An unlock waits for many seconds, to write back another job's stores

State: partly mended

**How it showed.** With no fault, on a busy machine. One job kept storing to a mapping of 8 MiB. Another job of the same user locked and unlocked a file, and one unlock took 21 s.

**Cause.** An unlock passes on the files that its job has mapped. If reading those from `/proc` took over 100 ms, it took all of its user's mapped files instead, with the stall of [C50](bug-C50-lock-calls-stall-together.md).
The limit was that short because a process's mappings cannot be read while `execve` closes its locked file.

**Mend.** By then such a process has no mappings and no code, which `/proc/PID/statm` shows without blocking. So it is left out, and each of the others gets 2 s, as for a grant. At first they had 2 s between them, which a job of 200 processes used up.

**Test.** The cases `unlock_writes_back_a_strangers_stores` and `unlock_by_a_vast_job_writes_back_a_strangers_stores`.

**Cost.** One more small read of `/proc` for each of the job's processes, and only while another job has a file mapped. Not measured. A vast job's lock or unlock then takes as long as reading all its mappings does.

**What is left.** The mount still guesses if it cannot read a process's mappings, or if one alone takes over 2 s, since it must not lose the job's own stores. `unlock_by_an_unseen_job_writes_back_a_strangers_stores` shows the first, and is expected to fail.
The vast job's case failed in one run of five on an overloaded machine. The cause of that was not found.

**Review.** This is of the first mend. The first case fails on the program from before the mend. With the mend it failed in one run of four, on an overloaded machine, so what is left was staged with more mappings.

**Review.** Of the time for each process. The vast job's case failed on the old program and passed on the new, once each, on an overloaded machine. The change was read, and nothing else was tried.

**Why the rest stays.** An unseen job's unlock is the same request whichever files it has mapped, so to spare a stranger's stores could be to lose its own.

**The cases were replaced.** They looked whether the stranger's store had reached another node. All stores now do within about 5 s, so the vast job's case always failed, and the others could. The stranger's file is now on a rank that is stopped, and the unlock must end all the same. The unseen job's case still fails, which shows that this can.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.
