# I4. The simulator excuses too many lost writes

State: mended

**How it showed.** It left a whole file unjudged if an appender had ever met an eviction or a full store, and let an unflushed write vanish after any later trouble.

**Cause.** It did not know when a write had become safe.

**Mend.** It notes when each file has nothing left at risk, and excuses only what a trouble could have reached. A file is judged up to the first append that follows a loss. A sync that succeeds vouches for all that it covers.

**Test.** `breaches::forgotten_writes` and `breaches::one_rank_sync`.

**Cost.** Two excuses go with [A7](bug-A7-second-half-of-a-lost-sequence.md) and [A4](bug-A4-second-job-is-not-told.md): a change may be refused, and an `fsync` may fail, for a lost reply that its job has not heard of.

**Review.** Both need a reply that was really lost. The second had become looser than before: it let each file's first `fsync` fail, where only the rank's first may. That is now held again on a cluster of one rank. On more, only `client/tests/machine/endings.rs` holds it.
