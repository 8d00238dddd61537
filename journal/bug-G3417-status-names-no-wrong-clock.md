# G3417. `status` names no machine whose clock is far off

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** With a node or a server 40 days off, `status` said healthy. Files' times are corrected for that now, but credentials' dates still go by each machine's own clock ([H3428](bug-H3428-a-fast-holder-shuts-a-node-out.md), [H3429](bug-H3429-a-mount-that-started-behind-hangs.md)).

**Cause.** No process reports its offset from the cluster's clock.

**A mend to try.** Put the offset in servers' beacons and clients' renewals, and warn of one that is over a few seconds. None has been built.

**Test.** `status_names_a_node_whose_clock_is_far_off` is expected to fail.
