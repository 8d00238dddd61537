# C1518. On RADOS, a child that is forked during another thread's first write hangs

State: mended

**How it showed.** The child connected for itself, and its write still waited after 30 s.

**Found by.** A tester, which is a model, on real processes.

**Cause.** It inherited the locked list of connections, and whatever librados held as it started.

**Mend.** That list, and that of open operations, are made anew in each process. So are the locks that `exit` takes, for which a tester of the mend saw a few children in a hundred wait 10 s. `fork` waits while a connection to Ceph is being made.

**What that left.** In one run of 150 children that were forked beside writing threads, one never got as far as its exit. A tester's stacks show why, also on `938540b6`: it inherits a locked bucket of parking_lot's global table, and `try_threads` parks enough threads to grow that table. That function now uses the standard lock, which has no table. Any other contended lock of the library could still meet such a bucket.

**Second mend.** No crate of the library uses parking_lot now (`store/src/locks.rs`). The standard locks are not fair, so a server's engine takes its own through a turnstile. Their cost was not measured.

**Test.** `a_child_that_is_forked_during_a_first_write_can_connect` failed on `938540b6`. The race beside writers is run by hand. It seldom failed, so it is weak evidence for the second mend, which rests on the stacks.

**Cost.** While Ceph's monitors are away, a `fork` can wait for the 10 s of one attempt.
