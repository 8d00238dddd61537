# B3012. A recall lapses before it has left its rank

State: mended

**Found by** the model that mended [B3010](bug-B3010-a-handover-lets-a-write-pass-pages.md), by reading, as it [listed the timers](652-every-timer-that-lets-somebody-go-on.md).

**How it showed.** In the simulator, the store stalled for two seconds while a node had a query open. Another node's write was answered while the first still had the old pages. It was not tried on real processes.

**Cause.** A recall keeps its place behind the answers that wait for the holder's lease. Its second ran meanwhile.

**Mend.** The second begins when the recall leaves, and again if the rank itself was held up just then (`rank/src/coherence/pages/patience.rs`).

**Test.** `a_recalls_second_begins_when_it_leaves_the_rank`, in `crates/sim/tests/sim/page_leases/timers.rs`, with the breach `UnsentRecallLapses`.

**Cost.** None without a stall.
