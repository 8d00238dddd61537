# G580. `up` gives up during Ceph's first election

State: mended

**How it showed.** `rankfs up --racks 3 --store rados` failed with "Connection timed out", in one of four starts side by side. One more start had failed after 11 s, with its message lost.

**Cause.** With racks, the local Ceph has three monitors. Their first election can take two rounds of 5 s, which outlast one attempt to connect.

**Mend.** `up` waits for all three to be in the quorum.

**Test.** Repeated starts by hand. No test stages the second round.
