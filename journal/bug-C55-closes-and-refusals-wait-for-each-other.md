# C55. Locks that must not wait take 3 s each, when two nodes share a file

State: mended

**How it showed.** With no fault. Four processes on each of two nodes tried for a record lock without waiting, and closed the file. In 15 s they made 44 turns, and 31 of those took 3 s or more.

**Cause.** Since [C13](bug-C13-closed-files-flock-is-still-held.md), a rank keeps a refusal until the holder's mount has finished its closes. A client sent one lock request for a file at a time, so each mount's unlock waited behind its own kept request, which waited for the other mount's unlock.

**Mend.** An unlock waits only for its own owner's requests, and for other unlocks.

**Test.** The case `closes_and_refusals_wait_for_each_other`. It now made 2,681 turns, and none was that slow.

**Cost.** None. By reading, a circle of 3 s can still form if on both nodes one owner closes the file and asks for another lock on it at the same moment, from two threads. That was not staged.
