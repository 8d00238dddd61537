# D1100. `du`, `find` and `check` miss changes that a rank still awaits

State: mended

**Found by.** Two models that tested the servers, on real processes: `core/du-and-find-miss-synced-changes.py` and `ranks/find-misses-a-file-that-was-renamed-between-ranks.py`.

**How it showed.** After a holder and its witness had died, `rankfs find` left out 20 synced files and exited with 0. In the other script it showed neither name of a file that had been renamed between ranks.

**Cause.** A scan asks each rank for its last record, and reads the journal up to that. A successor answered at once, though a client, a deposit or a coordinator had yet to bring back what its predecessor had lost.

**Mend.** That question waits until no session and no coordinator owes replays (`rank/src/rank/manage.rs`). Like any request that waits for a silent client, it has that one evicted after 45 s. `rankfs blocked` names whom it waits for.

**Cost.** Those waits, after a takeover that had no witness.

**Test.** `a_scan_waits_for_the_deposits_of_a_dead_client` and `a_scan_waits_for_the_coordinator_of_lost_shares`, in the simulator.
