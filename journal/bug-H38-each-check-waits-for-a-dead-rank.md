# H38. A job on a healthy rank waits for a dead one at each level of its path

State: open

**How it showed.** Two runs of `rankfs chaos` at `0375573`, on a machine with few other tasks, had 117 faults and 918,470 calls between them. The one on RADOS (seed 159002) kept every promise.
In the one on the local store (seed 159001), one `open` by a bystander took 403 ms, where 250 are allowed. Rank 0 was being taken over, and the call's own rank was well.

**Cause.** Two waits can come to that much. Only the first was staged.
- Once in 2 s, the kernel's check of a directory gives its rank 50 ms before a shadow is asked (`mount/src/ops/checks.rs`, from the mend of H9). That is for each directory, even if the rank is known to be down. Seven directories on a dead rank came to 0.37 s.
- A client's patience with a connected rank doubles after each false alarm, up to 800 ms (`client/src/machine/shadows.rs`). In that run two calls of one mount each took 0.40 s, while a successor had taken its connection and was not yet active. That fits three false alarms, but the record does not show them.

**Mend.** None was tried. A check need not wait for a rank that the client already knows to be silent.

**Test.** The case `a_call_waits_for_a_dead_rank_at_each_check`, which is expected to fail.
