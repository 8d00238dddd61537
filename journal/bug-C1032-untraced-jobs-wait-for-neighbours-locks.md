# C1032. Untraced jobs wait for their neighbours' locks on directories, and deadlock

State: mended

**How it showed.** It came with the mend of [C1004](bug-C1004-an-untraced-job-locks-no-directory.md). Two jobs each locked one directory and merely had the other open, and both waited for ever.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** Any `flock` on a directory counted as that of every untraced process which had it open.

**Mend.** It does not count if `/proc/locks` names a living taker that is not the opener and does not descend from it. One whose taker has exited, as after `flock 9` in a shell, still counts for all of them, since it may be theirs. It goes on doing so if a stranger gets that number. That is the likely reason why, on a busy machine, a waiter got in after 30 to 70 s.

An orphan in the opener's process group does not wait if it began before the opening, which the order of process numbers shows. A long `/proc/locks` is read twice, since the kernel can skip a line between its pages.

Both tests by number can err if the numbers have gone round between the opening and a job's first request. That request then does not wait.

**Test.** `an_untraced_job_does_not_wait_for_its_neighbours_lock` and `only_an_untraced_orphan_that_may_have_inherited_a_lock_waits_for_it`, which fail without the mend.

**Cost.** On such a mount, one small read in `/proc` for each opening of a directory that is not for a listing. Not measured.
