# C1026. A waiter with an interval timer starves

State: mended

**How it showed.** Behind eight jobs that took turns, it still waited after 40 s.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/a-waiter-with-a-timer-starves.py`.

**Cause.** Each repeat joined the queue at its end.

**Mend.** That of [C1025](bug-C1025-a-timer-hides-a-deadlock.md). The rank orders its queue by age already.

**Test.** `a_waiter_with_a_timer_gets_its_turn`, which fails on `938540b6`.

**Cost.** None.
