# H28. One user's open files slow the whole mount

State: partly mended

**How it showed.** In the case of [H4](bug-H4-many-open-files-cut-a-mount-off.md), with some 100,000 files open, over a quarter of the mount's processor time went on one task.

**Cause.** Every second, the search for asynchronous readers copied and sorted all the openings, on the thread that runs every other task.

**Mend.** It makes one pass, and sorts nothing (`mount/src/ops/refresh.rs`).

**Test.** None of its own, and the gain was not measured. The case of H4 needs it.

**Cost.** None.

**What is left.** That pass, and one at each lock and unlock, still take longer the more files are open on the mount. They give no wrong answer.
The case `anothers_open_files_slow_every_lock` shows that, and is expected to fail: on a busy machine a lock and its unlock took 2.3 ms, and 60 ms beside 100,000 descriptors.
