# G3402. A migration over a slow link never ends, and stops renames between its ranks

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** With 2 Mbit/s from one holder to another, 3 MB of small files were pinned to the second. After 90 s, 22 MB had been sent and nothing had moved. Unrelated renames between the two ranks took 36 to 66 s in place of 0.02. At 5 Mbit/s the move ends. That breaks promise 14. The balancer and a drain use the same steps.

**Cause,** by reading. A step is one `Prepare` of about 1 MB. Pings go behind it, and a peer that is silent for 3 s is dropped (`rank/src/txn/peers.rs`), which aborts every transaction with it. The step is then sent again, as large as before.

**A mend to try.** Count bytes that leave as life, or ping on another connection. Halve a step that has been lost. None has been built.

**Test.** `a_directory_moves_between_ranks_over_a_slow_link` is expected to fail.
