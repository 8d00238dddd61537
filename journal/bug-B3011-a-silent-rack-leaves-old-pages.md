# B3011. After a silent rack, healthy nodes show old pages

State: mended

**Found by** a tester, which is a model.

**How it showed.** A holder and one monitor fell silent together. After another node's `fsync`, the mappings of healthy nodes showed the old bytes for up to 2.7 s.

**Cause.** An idle client heard of a successor only from its one monitor, which it gave 5 s.

**Mend.** A client with a lease on pages subscribes to every monitor ([651](651-a-successors-second.md)).

**Test.** `a_node_with_pages_finds_a_successor_though_its_monitor_is_silent`, in `crates/sim/tests/sim/page_leases/timers.rs`, with the breach `PagesTrustOneMonitor`. On real processes, `healthy_nodes_show_no_old_page_after_a_holder_and_a_monitor_fall_silent` showed 6 old mappings of 18 on `425f5d2b`.

**Cost.** Each monitor has a connection from every mount that has read a file, and not from a third of them.
