# A3118. A killed job's stores land on its rerun's, if its exit has not waited for them

State: open

**Found by.** A tester (a model).

**How it showed.** A job stored through a mapping whose descriptor it had closed, and was killed. Its rerun on another node stored to the same bytes and synced. The file then had the killed job's. It takes a reader of the job's memory in `/proc` just then, or before Linux 6.16 a worker that has inherited the mapping from a living parent.

**Cause.** The job goes before its write-backs end. A rerun's commit is let past a write-back that is slow, and that then lands on top.

**Mend.** It is only narrower. If every opener of the file has gone, and nobody has read a page since that was noticed, a change waits 0.5 s for its write-backs before it passes, and not 20 ms. The tester's script with a monitor, whose job stores to 1 MiB, then passed in one run of six rounds.
Making those write-backs late, as [B1600](bug-B1600-a-killed-jobs-stores-cover-its-rerun.md) does, was rejected on paper. Nothing shows whether a living process still has the mapping, and a late write is hidden by the whole span of another node's dense stores, so living jobs would lose bytes.
A mend to try: once the opener has gone, search for a living mapper. If there is none, fix the version that was last seen, write the file back beneath that, and then forget it.

**Test.** `a_watched_jobs_stores_go_beneath_its_reruns` and, on an old kernel, `a_killed_workers_stores_go_beneath_its_reruns` are expected to fail. The second has not yet been run on such a kernel.
