# G18. With no standby, a holder evicts a majority that cannot reach it

State: mended

**How it showed.** In a review of [G1](bug-G1-a-holder-that-nobody-reaches.md), 18 of a rank's 33 clients lost their path to its holder, and there was no standby. All 18 were evicted.

**Cause.** Each client appealed only to the monitor that it listened to, and each monitor counted by itself. So the holder set a third of the appeals against all the nodes that it heard.

**Mend.** A client that cannot connect to a holder subscribes to every monitor. If its connection stands and is merely silent, it still tells only its own, since the holder may be swamped.

**Test.** `unreachable::a_holder_with_no_standby_does_not_evict_a_majority_that_is_spread_over_the_monitors`.

**Cost.** Two more handshakes for each client when a rank has been unreachable for 3 s. Not measured.

**Review.** On real processes, with no standby, four of five nodes lost their path to the holder for 70 s. All four kept their locks and their writes.
