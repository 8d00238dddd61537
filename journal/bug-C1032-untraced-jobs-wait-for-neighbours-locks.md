# C1032. Untraced jobs wait for their neighbours' locks on directories, and deadlock

State: mended

**How it showed.** It came with the mend of [C1004](bug-C1004-an-untraced-job-locks-no-directory.md). Two jobs each locked one directory and merely had the other open, and both waited for ever.

**Found by.** A tester of the mend, a model that wrote none of it. Its script is `m-two/m_two.py`, case T2.

**Cause.** Any `flock` on a directory counted as that of every untraced process which had it open.

**Mend.** It does not count if `/proc/locks` names a living taker that is not the opener and does not descend from it. One whose taker has exited, as after `flock 9` in a shell, still counts for all of them, since it may be theirs.

**Test.** `an_untraced_job_does_not_wait_for_its_neighbours_lock`, which fails without the mend.

**Cost.** None.
