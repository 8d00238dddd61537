# B503. A lock waits for the rank of a file that its job only writes

State: mended

**How it showed.** A job had a log open on a rank that was frozen, with no standby. Its `flock` on a healthy rank waited all 12 s until that rank came back. Before the second mend of [B422](bug-B422-io-uring-is-refused-for-ever.md) it took 0.02 s.

**Cause.** That mend has a grant ask for the sizes of the files that its job writes. A grant waits for such a renewal while the file's rank is connected, which a frozen one is for a long time.

**Mend.** For a file with no readers it waits 1.5 s at most (`mount/src/ops/handover.rs`). All that can follow is B422's EAGAIN, which does no harm.

**Test.** `a_lock_does_not_wait_long_for_the_rank_of_a_file_that_is_only_written`.

**Cost.** While that rank is silent, each grant to such a job still takes those 1.5 s.
