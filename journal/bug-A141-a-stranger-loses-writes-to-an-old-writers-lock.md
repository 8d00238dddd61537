# A141. A stranger loses its writes to the lock of a job that wrote long before

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), and while it is in doubt of a lock all its changes wait. The case now demands that the stranger loses nothing by that wait. What follows is how it was mended before that.

**How it showed.** A job with a lock on another rank wrote once to a file that a stranger was writing steadily. Ten seconds later the node was cut off from the lock's rank. The stranger's commits waited from the doubt on, and were then lost.

**Found by.** A tester of a mend of [A9](bug-A9-job-never-hears-that-its-lock-was-lost.md), which had caused it, on real processes.

**Cause.** A file kept the locks that any write had named until it had nothing uncommitted, which a steady writer never allows.

**Mend.** Each piece keeps the locks of its own writes, and a commit names only those of its pieces (`client/src/contents/backlog.rs`).

**Test.** The case `stranger_that_shares_a_file_waits_for_anothers_lock`.

**Cost.** None.

**Review.** On real processes, the case fails before the mend and passes with it. A job that kept writing to the stranger's file was still stopped: once another node had its lock, none of its writes landed. That was run once.
