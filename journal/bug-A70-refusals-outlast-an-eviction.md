# A70. After a loss, a job's harmless changes fail for a minute

State: open

**How it showed.** In seed 154006 of [journal 154](154-an-outside-check-after-the-first-mends.md), an eviction lost some early replies of a mount. A job there, which never syncs, then got EIO for every new file, for 36 s until the load ended. That check excuses errors for only 20 s after an eviction.

**Cause.** It is the price of [A7](bug-A7-second-half-of-a-lost-sequence.md): a job that has lost a change can make no other until one of its syncs has failed, or for a minute after its first refusal.

**Mend.** None. The mount cannot tell which changes build on the lost one, and a shorter time would let more of those through, which destroys data. The check was left as strict as it was. After EIO, call `fsync` on the directory or run `sync -f`: that fails too, and ends the refusals.

**Test.** The case `refusals_outlast_an_eviction`, which is expected to fail.
