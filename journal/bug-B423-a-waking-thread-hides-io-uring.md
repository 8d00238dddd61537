# B423. A direct append by io_uring covers another node's, if its thread wakes for a moment

State: mended

**How it showed.** Five writers on four nodes appended to one log for 50 s, four of them by io_uring and `RWF_APPEND`. Every run lost a few records. A trace of three runs showed 15 of the `O_DIRECT` writer's appends taken for plain writes.

**Cause.** Such a write is made by the submitting thread, which is known by its call in `/proc`. That was read once, and says only "running" while the thread is awake.

**Mend.** The mount waits for the thread to sleep, and takes one that does not for io_uring's. Three more runs lost nothing.

**Test.** `appends_by_flag_through_io_uring_lose_nothing_to_a_long_race`, by hand, and 8 s of the same in CI. Since [340](340-what-proc-does-not-prove-is-unknown.md) no direct write is taken for a plain one, whatever its thread shows.
