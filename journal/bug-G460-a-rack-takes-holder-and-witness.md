# G460. One rack could have a rank's holder, its witness and its standby

State: mended

**How it showed.** A rack went silent with a node that was writing. A live job in the same directory waited 74 to 78 s.

**Cause.** Placement knew only hosts, so the wait of [G28](bug-G28-a-holder-dies-with-its-witness.md) needed just one failure.

**Mend.** Daemons name their racks: [230](230-racks.md).

**Test.** The case `each_rack_falls_silent_with_a_node_that_was_writing`, and `racks.rs` among the monitors' tests.
