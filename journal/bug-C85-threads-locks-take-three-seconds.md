# C85. Locks that must not wait take 3 s each, when threads on two nodes share a file

State: mended

**How it showed.** With no fault. Four threads of one process on each of two nodes tried for a record lock without waiting, and closed the file. 20 of 58 turns took 3 s or more.

**Cause.** The circle that the mend of [C55](bug-C55-closes-and-refusals-wait-for-each-other.md) had left. A thread's `close` waits for its process's open request. The rank keeps that until the other mount has finished its closes, which wait in the same way.

**Mend.** A mount answers the rank without waiting for a `close` that has not returned yet, since nobody can count on that one (`mount/src/ops/handover.rs`). It still waits for the end of an opening, and for a `close` whose caller was killed.

**Test.** The case `closes_and_refusals_of_threads_wait_for_each_other`.

**Cost.** None.

**Review.** The case had 32 slow turns of 352 before the mend, and none of 3,204 with it. A reading of killed and exiting callers found nothing. The case of C55 has the same limit as before.
