# C1025. A job with an interval timer never hears of a deadlock

State: mended

**How it showed.** Two jobs still waited for each other after 30 s.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/a-timer-hides-a-deadlock.py`.

**Cause.** Each signal ends the request, and the kernel's repeat began its half second anew.

**Mend.** A thread that asks for the same lock within 2 s of an interrupt keeps its wait's age and its mark (`mount/src/ops/locks.rs`).

**Test.** `a_job_with_a_timer_hears_of_a_deadlock`, which fails on `938540b6`.

**Cost.** None.
