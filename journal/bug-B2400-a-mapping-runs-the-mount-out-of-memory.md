# B2400. A large mapping runs the mount out of memory

State: mended

**How it showed.** A tester, which is a model, read 2.5 GiB through a mapping of an `O_RDWR` descriptor. The mount passed 2.3 GiB, where a limit would kill it with all its jobs.

**Cause.** It keeps a copy of each such page, and cannot evict one that is mapped.

**Mend.** The copies are spilled to a local file, or their job waits ([478](478-spilling-the-copies-of-mapped-pages.md)).

**Test.** Its case in `cases/mappings/spills.py` fails on `bec01b4e`.
