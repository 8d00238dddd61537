# C1650. The library's unlock succeeds though another file's bytes stay held

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** On a full store, a program wrote one file under a lock on another, and its `fsync` gave ENOSPC. Its unlock then succeeded, and the next holder read the old bytes. A mount's unlock gives ENOSPC there.

**Cause.** A lock passes without the bytes whose writer has had an error. The library then looked only at the locked file.

**Mend.** It looks at every file that it has handed over (`client/src/file/locks.rs`).

**Cost.** One more try of each held file at an unlock.

**Test.** The case of C1650, which fails without the mend.
