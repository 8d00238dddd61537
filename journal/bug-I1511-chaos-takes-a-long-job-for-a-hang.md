# I1511. Chaos takes a long job for a call that still waits

State: mended

**How it showed.** On crowded cores, three clients "still waited for an answer" while their oldest open call was 0.23 s old.

**Found by.** A tester, which is a model, in seed 770012.

**Cause.** Whole processes had 105 s to end, which is sized for one call.

**Mend.** After those 105 s the history decides. A client is stuck if any of its calls has been open for a minute, and the report names that call. It is also stuck if it has recorded nothing for a minute, which covers the calls that are not recorded, or has not ended after ten minutes.

**Test.** `a_long_job_is_no_hang_and_hides_none`.

**Cost.** A run with a stuck client can take ten minutes to fail.
