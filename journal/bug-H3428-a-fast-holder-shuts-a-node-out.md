# H3428. A holder whose clock is ahead shuts a node out, and is never replaced

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A standby started with its clock 60 days ahead, and took a rank over. A node whose credential had 30 days left still waited 75 s later, though a sound standby was free. `status` blamed absent clients, the network and the Ceph key. That breaks promise 16.

**Cause,** by reading. `net/src/credential/calendar.rs` guards only against a jump after the start. A holder counts as out of reach only if more nodes appeal than it hears (`rank/src/server/audience.rs`), and an appeal does not say that the refusal was for the date.

**A mend to try.** Have the monitors compare each server's calendar with their own, warn, and prefer other standbys. An appeal that a monitor accepts proves that the credential has not ended. None has been built.

**Test.** `a_holder_whose_clock_is_ahead_shuts_no_node_out` is expected to fail.
