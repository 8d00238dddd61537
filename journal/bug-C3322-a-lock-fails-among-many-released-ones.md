# C3322. A lock fails with E2BIG where many others have been released

State: mended

**Found by** the simulator.

**How it showed.** `locking_ahead_changes_no_answer` failed when new messages changed its timing: a task went over its budget.

**Cause.** Each change of a lock sweeps two others, to drop those of ended sessions. To find two, it stepped over every tombstone of the file's locks. With the simulator's scans of 8 rows that takes about a thousand, and with a real rank's about a million.

**Mend.** The sweep stops a step short of the task's limit, and remembers where. Stopping after one scan was tried first: it changed which locks were swept when, and two other scripts failed. The searches that a lock itself needs still step over the tombstones in their range. By reading they could meet the same limit, which has not been seen.

**Test.** That script, unchanged.
