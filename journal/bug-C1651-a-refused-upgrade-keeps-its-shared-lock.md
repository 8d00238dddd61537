# C1651. A refused upgrade of an `flock` keeps the shared lock

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** Two holders of a shared lock polled for an exclusive one, and neither ever got it. Linux gives the shared lock up first.

**Cause.** Only a call that waits did so.

**Mend.** Every refusal does (`client/src/file/locks.rs`).

**Cost.** An unlock for each such refusal.

**Test.** The case of C1651, which fails without the mend.
