# A3441. A scheduler's unlock waits for the ranks at which its tasks have written

State: open

**Found by** a tester, which is a model, in the mend of A3059, which causes it.

**How it showed.** A scheduler's SQLite `SELECT` at a healthy rank waited for the whole pause, 10 s, of a rank where one of its tasks had written before the lock was taken. On `425f5d2b` it waited 3.2 s. That breaks promises 17 and 32.

**Cause,** by reading. An unlock passes on the earlier writes of all descendants (`mount/src/live/locks/handover.rs`), even at the end of a shared lock. The mend stays, since the bug before it gave wrong answers.

**A mend to try.** Pass on descendants' earlier writes only at the end of an exclusive lock, or only those of the holder's own session. It was found too late to be built.

**Test.** `a_schedulers_unlock_does_not_wait_for_its_tasks_rank` is expected to fail.
