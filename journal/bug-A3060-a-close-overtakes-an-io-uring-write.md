# A3060. A `close` overtakes a write by io_uring

State: mended

**Found by.** A tester (a model), in 1 of 2,000 to 1 of 40 rounds.

**How it showed.** A job closed its descriptor just after submitting a write, waited for the write's success, and made `done`. Another node then read the old bytes.

**Cause.** The write found that nobody had closed the file yet, and counted on that flush. The flush ran before the bytes were buffered, so only the release committed them, and nobody waits for that.

**Mend.** The write asks again once it is buffered, and commits itself if a `close` has come. A release that finds uncommitted writes also makes their writer a [leaver](660-who-waits-for-a-killed-step.md), which covers a plain `write` beside another thread's `close`.

**Test.** `a_write_that_a_close_has_overtaken_is_committed_before_done` holds the write at a paused rank until the `close` has come, and fails on 0.3.0.

**Cost.** None.
