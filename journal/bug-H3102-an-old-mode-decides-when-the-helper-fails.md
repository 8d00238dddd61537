# H3102. An old mode decides when the helper cannot run

State: mended

**Found by.** A reviewer (a model) suspected it, and a tester showed it.

**How it showed.** At the limit on threads, a file that was being written was judged by its old mode after another node's `chmod`, in a third of calls.

**Cause.** A touch that had failed counted as done, and the answer went out without one.

**Mend.** That of [B3101](bug-B3101-a-read-shows-zeros-when-the-helper-fails.md). A touch that fails for another reason now leaves the doubt standing.

**Test.** `a_new_mode_decides_while_no_thread_can_start`. On 0.3.0, 26 answers of 60 were by the old mode.
