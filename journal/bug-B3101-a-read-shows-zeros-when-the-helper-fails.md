# B3101. A read shows zeros when the helper cannot run

State: partly mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** Another node cut a file to 5,000 bytes while this one could start no thread. A later read gave 60,000, of which 55,000 were zeros.

**Cause.** An errand that got EAGAIN, or whose helper had died, counted as proof that the helper cannot reach the file. The fill was then answered short.

**Mend.** Such an errand is sent again until it has a true outcome, and the helper keeps threads in reserve. A wait for the helper does not count the time in which that could not begin. See [670](670-the-helpers-errands.md).

**Test.** `no_read_shows_zeros_while_no_thread_can_start` and `no_read_shows_zeros_while_the_helper_is_dead_and_cannot_start`. On 0.3.0, 30 reads of 30 and 4 of 4 were wrong.

**Cost.** If the helper is dead and no other can start, calls that need it wait.

**Still open.** `no_read_shows_zeros_while_the_helper_is_dead_and_cannot_start` had a wrong read in 1 of 9 runs. That was after the mend of G3445, which may or may not bear on it. The cause is unknown, and no mend has been tried. The case is expected to fail.
