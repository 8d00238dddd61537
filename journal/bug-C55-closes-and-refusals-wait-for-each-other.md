# C55. Locks that must not wait take 3 s each, when two nodes share a file

State: mended

**How it showed.** With no fault. Four processes on each of two nodes tried for a record lock without waiting, and closed the file. In 15 s they made 44 turns, and 31 of those took 3 s or more.

**Cause.** Since [C13](bug-C13-closed-files-flock-is-still-held.md), a rank keeps a refusal until the holder's mount has finished its closes. A client sent one lock request for a file at a time, so each mount's unlock waited behind its own kept request, which waited for the other mount's unlock.

**Mend.** An unlock waits only for its own owner's requests, and for other unlocks.

**Test.** The case `closes_and_refusals_wait_for_each_other`. It now made 2,681 turns, and none was that slow.

**Cost.** None.

**Review.** The same load with `flock` and with locks of open file descriptions made over 2,000 turns each, and none took 3 s. The circle between threads was staged, and is mended: [C85](bug-C85-threads-locks-take-three-seconds.md).
