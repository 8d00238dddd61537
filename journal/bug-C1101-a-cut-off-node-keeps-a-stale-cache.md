# C1101. A node keeps a stale cache after its deposits were replayed for it

State: mended

**Found by.** A model that tested the core, on real processes: `core/cut-off-node-keeps-a-stale-cache-for-good.py`.

**How it showed.** A holder and its witness died with a node's `mkdir` answered early, and for 45 s that node could reach all but the successor. Another node then synced a file in the new directory. The first never saw it.

**Cause.** A successor indexes its absent sessions' read grants once. The replay of a `mkdir` gives its session a new one, and if a deposit is replayed, the session stays absent. Changes in that directory did not find it in the index, and so left its cache alone.

**Mend.** A grant that a replay gives goes into the index (`rank/src/coherence/absent_readers.rs`).

**Why the simulator missed it.** It takes a lost tail, a deposited `mkdir`, and a client that for 45 s can appeal and cannot connect. The simulator's clients with deposits died, paused or were cut off from everybody, and so were evicted, which empties a cache. Its clients that were cut off from one server seldom owed a replay, and a standby soon took that server's rank.
And its jobs used another's directory only once the maker knew it to be safe, which an absent maker never does.
The workload `appeals` now has just this fault, and jobs that do not wait so. It meets the cause in 3 of its first 300 seeds.

**Cost.** None.

**Test.** `a_client_whose_deposit_was_replayed_for_it_sees_later_changes`. The breach `UnheededReplayedGrant` puts the cause back, and is noticed by that script and by chance.
