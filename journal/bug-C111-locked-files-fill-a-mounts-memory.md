# C111. A job that locks each file that it makes fills its mount's memory

State: mended

**How it showed.** With no fault. A job made 6,000 files and kept each open and locked. Its mount grew by 629 MiB, and each small write then cost it 1.7 ms.

**Found by.** A tester of a mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md), which had caused it, on real processes.

**Cause.** Each change got a new list of its job's locks, and an opening kept that of the call which had created its file.

**Mend.** An opening keeps no such list. A process's list is made again only after the mount's locks or their holders have changed (`mount/src/jobs.rs`).

**Test.** The case `job_that_locks_each_file_it_makes_fills_its_mounts_memory`.

**Cost.** A job that takes a lock between any two changes still has a list made for each, which lasts until that change is safe.

**Review.** On real processes, the case's mount grew by 302 MiB before the mend, by 51 with it, and by 47 before the defect. A job that also wrote to each of 4,000 locked files grew it by 110 MiB.
