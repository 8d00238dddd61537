# B3010. After a handover, a write passes a node's pages at once

State: mended

**Found by** a tester, which is a model.

**How it showed.** A node was held up for 0.6 s across a handover. Another node's write was synced 0.06 s into that, and the mapping then showed the old bytes.

**Cause.** A successor waited for hellos only until the old holder's lease was over. That is no time after a handover or a slow replay, and less than a storm takes.

**Mend.** It waits a second from when it begins to take hellos, and for as long as they pour in ([651](651-a-successors-second.md)).

**Test.** `a_write_after_a_handover_gives_a_paused_nodes_pages_their_second`, which fails on `425f5d2b`. `crates/sim/tests/sim/page_leases/timers.rs` has a handover and a storm, with the breaches `NoTimeForHellos` and `StormOutlastsHellos`.

**Cost.** See 651.
