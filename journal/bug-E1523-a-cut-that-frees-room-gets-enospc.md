# E1523. On a full store, a cut that would free room can get ENOSPC

State: open

**How it showed.** Once other cuts had used their rank's share of the reserve, a log of 1.2 MB of small appends could not be cut to 10,000 bytes. Emptying or deleting it works.

**Found by.** A tester, which is a model, of the mend of [E1512](bug-E1512-copies-use-the-reserve-up.md), which brought it. That mend stays, since its bug hung every job.

**Cause.** The rank counts the bytes that a cut keeps, and not those that it frees.

**To try.** Let the plan say how many stored bytes it drops. Those come free only when their packs are emptied, so a margin would be needed.

**Test.** The case of E1523 is expected to fail.
