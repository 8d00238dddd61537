# B2800. A job that ends with many locks and thousands of files stalls its mount

State: mended

**Found by.** A tester, a model, while it replaced a large mount ([616](616-a-newcomers-trial.md)). The replacement has no part in it.

**How it showed.** A job had 10,000 files open with `O_RDWR`, and an `flock` on every tenth. It never mapped one. Its exit had not ended after six minutes, the helper had 10,002 threads, and the machine's load was over 1,500.
With 500 files and 50 locks the exit took 8.9 s and 176,000 trips, on two busy cores.

**Cause.** An unlock has all of its job's files written back that could be mapped, all at once, and each on a thread of the helper's. The kernel tells of an `flock`'s end without waiting, so an exit starts that for every lock together.
[B2443](bug-B2443-many-open-files-stall-a-mount.md) had bounded only the write-backs that the mount makes by the clock.

**Mend.** A job with over 32 such files shares that bound, of 32 errands for each rank (`mount/src/live/mappings/turns.rs`). A file that is closed before its turn costs no errand.

**Test.** `unlocks_beside_many_files_take_few_threads_and_pass_every_store_on`. Without the mend the helper has 602 threads.

**Cost.** While 32 files of one rank cannot be written back, as on a full store, the unlocks of other jobs with over 32 such files, some on that rank, wait too.

**What is left.** Each unlock of such a job still costs an errand for each of its files.
