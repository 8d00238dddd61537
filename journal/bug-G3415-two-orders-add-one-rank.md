# G3415. Two `rank add` at once add one rank

State: open

**Found by** a model that reviewed `425f5d2b`.

**How it showed.** Two ran side by side on a cluster with two standbys. Both succeeded, and there was one more rank.

**Cause,** by reading. Each reads the status, and then asks the monitors for that many serving ranks plus one (`Action::Grow`). An absolute number makes a repeated order harmless, but also merges two different ones.

**A mend to try.** Give the order the number that it saw and an id of its own. The monitors then refuse it if another order has changed that number, and the command starts over. None has been built.

**Test.** `two_orders_to_add_a_rank_add_two` is expected to fail.
