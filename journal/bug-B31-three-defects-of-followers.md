# B31. `statfs` ends following, unseen callers wait, and followers undo a `taskset`

State: mended

**How it showed.** [Journal 151](151-an-outside-check-of-followers.md) found all three. Staged again, followers gave 599 answers beside a loop of `statfs` and 65,343 beside one of `stat`, and 35 threads had left the cores that `taskset` had given them.

**Cause.** `statfs` ended its follower's stint. No reader was put on duty for a caller that the mount cannot see. The mount's cores were read once.

**Mend.** `statfs` runs as a task. An unseen caller gets a reader like any other. The cores are those of the mount's first thread, read at each use (`mount/src/readers/`).

**Test.** The two cases of B31, and `a_caller_that_the_mount_cannot_see_gets_a_reader_of_its_own`. Followers now gave 69,147 answers beside `statfs`.

**Cost.** The kernel's own requests, such as `forget`, can now wake a reader. Not measured.

**Review.** Someone who did not write it ran both cases on a machine that was overloaded six times, and staged nothing new. They passed, the first narrowly: 1,424 answers beside `statfs`, and 26,762 beside `stat`.
