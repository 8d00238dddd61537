# C2562. Each lock of a stride waits for the journal

State: mended

**How it showed.** Four processes that locked and wrote 1,000 small pieces each, as Open MPI does, took 23 s on RADOS.

**Cause.** Only a lock on the same bytes was kept, and a client asks for one of a file's locks at a time.

**Mend.** The next locks are taken ahead ([517](517-locks-ahead-of-a-stride.md), which also says what is still slow).

**Test.** `cases/contents/streams.py`, and `sim/tests/sim/kept_locks.rs`.
