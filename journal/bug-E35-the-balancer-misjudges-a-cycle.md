# E35. The balancer misjudges a client that repeats a cycle of requests

State: mended

**How it showed.** `load_on_one_rank_is_spread_once_and_only_when_asked_for` failed once the monitors made one more read at their start. Twelve equally busy directories ended as seven, two and three.

**Cause.** When the balancer had too many samples it kept every second one. In a cycle of even length those are always the same directories, so half of them seemed far busier than the rest. Whether three of them fitted a rank's room was luck.

**Mend.** It thins its samples by the same scrambling with which it takes them.

**Test.** That test, unchanged, and `a_cycle_of_requests_is_sampled_evenly` in `crates/rank/src/background/balance.rs`.

**Cost.** None.

**Review.** By reading only. The thinning keeps about half of the samples, so they stay bounded and their weight stays right. Nothing was found.
