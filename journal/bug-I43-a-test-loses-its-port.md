# I43. Another cluster takes the port of a test's stopped node

State: mended

**How it showed.** A test of restores failed once in a full run, with "Address already in use" as it started its servers again.

**Found by.** A run of the whole suite on a busy machine.

**Cause.** By reading: a process keeps other launchers off only the last 512 ports that it has given out. The suite gives out more than that during one slow test, and a benchmark's launcher could then take a port whose node was down.

**Mend.** A cluster keeps the claims to its own ports for as long as it lives (`testbed/src/ports.rs`). No test was changed.

**Test.** `a_clusters_claim_outlasts_any_number_of_later_ones`.

**Cost.** None.

**Review.** By reading: claims end with their process, so a cluster that `rankfs up` has left has none, and those of Ceph's ports still expire. The test covers the claim, and not its use by a cluster.
