# B2800. A job that ends with many locks and thousands of files stalls its mount

State: partly mended

**Found by.** A tester, a model, while it replaced a large mount ([616](616-a-newcomers-trial.md)). The replacement has no part in it.

**How it showed.** A job had 10,000 files open with `O_RDWR`, and an `flock` on every tenth. It never mapped one. Its exit had not ended after six minutes, the helper had 10,002 threads, and the machine's load was over 1,500.
With 500 files and 50 locks the exit took 8.9 s and 176,000 trips, on two busy cores.

**Cause.** An unlock has all of its job's files written back that could be mapped, all at once, and each on a thread of the helper's. An exit does that for each of its locks, and the files stay open until its end.
[B2443](bug-B2443-many-open-files-stall-a-mount.md) had bounded only the write-backs that the mount makes by the clock.

**Mend.** A job with over 32 such files shares that bound, of 32 errands for each rank (`mount/src/live/mappings/turns.rs`).

**Test.** `unlocks_beside_many_files_take_few_threads_and_pass_every_store_on`. Without the mend the helper has 602 threads.

**Cost.** While 32 files of one rank cannot be written back, as on a full store, the unlocks of other jobs with over 32 such files, some on that rank, wait too.

**What is left.** The mend spares the machine, and not the job. Its exit still costs about seven trips for each pair of a lock and such a file. The guess that files would be closed before their turns was wrong.

| Files, locks | Trips of the exit, at `94cc8a2f` |
|---|---|
| 100, 10 | 7,200 |
| 200, 20 | 28,400 |
| 500, 50 | 176,000, as before the mend. That took 27 s in a debug build, on two cores that a pipeline shared |
| 200, 20, opened with `O_WRONLY` | 400 |
| 200, 20, with the unlocked files closed first | 3,000 |

So the first job's exit would take 70 million. No case shows this rest yet. An exiting process has no mappings, so one round of write-backs could serve all its locks if it has no children.
