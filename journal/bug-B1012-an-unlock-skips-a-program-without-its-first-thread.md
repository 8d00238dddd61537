# B1012. An unlock skips the stores of a program whose first thread has ended

State: mended

**How it showed.** After `pthread_exit` in `main`, the next holder read old bytes in 40 of 40 rounds.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/unlock-skips-stores-without-the-first-thread.py`.

**Cause.** `/proc/PID` then shows no memory and no descriptors.

**Mend.** The mount looks through a thread that lives (`living_thread`). So it does for grants and for directories' locks.

**Test.** `an_unlock_passes_on_stores_without_the_first_thread`, which fails on `938540b6`.

**Cost.** One more read of `/proc` for each process that is looked at.
