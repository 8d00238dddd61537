# C3426. On RADOS, the C library aborts or hangs under a limit on address space

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** With `ulimit -v 4194304 -s 524288` a program was aborted in librados. With `ulimit -v 1048576` its first write had not returned after 40 s, in two runs of three.

**Cause,** by reading. `room::for_threads` probes with Rust's stacks of 2 MiB, while librados's go by `RLIMIT_STACK`. A failed probe counts as a silent Ceph (`store/src/rados/connection.rs`), which is tried again for ever.

**A mend to try.** Probe with the default size of a stack, and give an error if it is address space that is short. None has been built.

**Test.** `a_limit_on_address_space_gives_an_error_at_worst` is expected to fail.
