# C1518. On RADOS, a child that is forked during another thread's first write hangs

State: mended

**How it showed.** The child connected for itself, and its write still waited after 30 s.

**Found by.** A tester, which is a model, on real processes.

**Cause.** It inherited the locked list of connections, and whatever librados held as it started.

**Mend.** That list, and that of open operations, are made anew in each process. `fork` waits while a connection to Ceph is being made.

**Test.** The case of C1518, which failed on `938540b6`.

**Cost.** While Ceph's monitors are away, a `fork` can wait for the 10 s of one attempt.
