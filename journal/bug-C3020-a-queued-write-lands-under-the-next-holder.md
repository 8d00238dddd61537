# C3020. A write that is queued on a slow link lands under the lock's next holder

State: mended

**Found by** a tester, which is a model.

**How it showed.** A node with a lock was cut off from that lock's rank, and reached another rank at 1 Mbit/s. Its commit landed there ten seconds after a second node had got the lock. Both had synced an increment, and the counter was 1.

**Cause.** After 30 s a client withdraws its changes, but the withdrawal travels behind them. A commit had no deadline. A name had one, but its client could extend that by 32 s just before its doubt.

**Mend.** While a client has a lock, every change has a deadline on its holder's clock, at 38 s of silence of the lock's rank. A late one is asked about. It gets a new deadline if the lock is sure, and is otherwise withdrawn. It then lands once the doubt has passed, or is reported as lost. No message has changed.

The first deadline takes every session to have a lock, so that no sending searches the locks. The answer to a question has the exact one. A deadline of 2 s for every commit was considered: it would cost a trip in each busy rank's queue, and could never be met over a link whose queue is longer than the longest extension.

**Test.** `a_queued_commit_does_not_land_after_its_lock_has_gone`, in `crates/sim/tests/sim/file_locks/timers.rs`, with the breach `ChangeOutlivesLock`. The simulator's links can now have queues. `a_queued_commit_lands_if_its_lock_is_still_held` has the other side.

**Cost.** Some bytes in each commit of a client that has a lock, and a trip for each of its changes while one of its ranks has been silent for 38 s. As before, only exclusive locks guard other files.
