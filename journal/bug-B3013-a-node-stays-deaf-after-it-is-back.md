# B3013. A node that has missed one recall is passed at once ever after

State: mended

**Found by** the model that mended [B3010](bug-B3010-a-handover-lets-a-write-pass-pages.md), by reading, as it [listed the timers](652-every-timer-that-lets-somebody-go-on.md).

**How it showed.** It was only read. A node misses a recall while it is cut off, and comes back on a new connection. If it is then idle for a second, the next write does not wait for its pages.

**Cause.** So that a dead node costs one second and not one for each file, a node counts as deaf until it releases some lease. That recall had gone with its connection, so the node never answered it.

**Mend.** A new connection ends that.

**Test.** `a_node_that_has_missed_one_recall_is_waited_for_again_on_its_next_connection`, in `crates/sim/tests/sim/page_leases/timers.rs`.

**Cost.** None.
