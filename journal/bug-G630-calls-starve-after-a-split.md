# G630. At full size, some calls wait for most of a minute with no fault

State: mended

**How it shows.** 12,000 clients offered 250,000 requests a second on 79 virtual machines, and the balancer split the busy subtrees. The longest waits grew from 3 s to 47 s in ten minutes, while no rank was over 60% busy. No answer was wrong.

**Found by.** [The run at full size](315-the-final-run-at-full-size.md).

**Cause.** Probably a holder's link that was overfull, and then stayed so. That run had no logs, so this is not proved of it.
[The next run](462-where-the-time-goes-at-full-size.md) had the same load and no mend, and its longest wait was 8.4 s. But with 18,000 clients and four times the rate, calls to one holder waited 50 s while its thread was a third busy. [Journal 463](463-a-link-that-collapses.md) shows that on one machine, with what was tried.

**The first lead.** After a split, most links of a reference cross ranks. A stream of those may starve a change that waits for that file's count. Lost packets and stolen cores are the other suspects.

**Tried on one machine.** `bench kestrel` ran with six ranks on four busy cores, with the balancer on and caches of 1 MB for 200,000 files a rank. A relay in user space delayed each packet by 2 ms and dropped one in 500. `rankfs blocked` was read every 5 s. One run each:

| Build | Clients, and requests a second offered | Split | Longest call |
|---|---|---|---|
| `938540b6` | 600, 12,000 | The balancer moved next to nothing | 15 s, when no rank answered `blocked` either |
| After G1101's second mend | 600, 6,000 | `--spread 3` | 31 s, in both of two runs. In the first, `blocked` showed links and unlinks that had waited 20 s for another rank |
| The same | 120, 3,000 | `--spread 3` | 1.4 s |

In the one long run whose sockets were sampled, the relay was overloaded: round trips took 2 s, it dropped packets from its queue, and TCP waited up to 11 s to send again. In the last run it kept up, at 7 to 20 ms.
So those waits were the network's. The run at full size also went through tunnels and sent packets again, which makes that the likeliest suspect. But here nearly all calls stalled, and there only a few, so this is not shown to be the same bug.

**A wrong guess.** A participant gives up after 100 ms, so readers that answer revokes late seemed able to lease a directory again before each try. In the simulator no rename waited over 10 ms beside three such readers, with or without a mend: a directory that keeps changing is not leased. The mend was not kept.

**Tried in the simulator** (`crates/sim/tests/sim/splits.rs`). 100 jobs on 40 nodes run the benchmark's step, with skewed choices of references and neighbours, in one subtree that is too busy for one rank. The balancer splits it, and links of the references then cross ranks.
In 300 s, the longest wait of each ten seconds was 42 to 62 ms after the split, and did not grow. With one trip in 200 delayed by up to 200 ms, it was 0.35 to 0.74 s.

**Mend.** A crowd that finds its holder far away spaces its requests out, and the monitors bear with that holder ([532](532-keeping-the-queue-out-of-the-network.md)).

**Test.** The case `a_link_that_is_a_quarter_too_small_goes_on_serving_most_calls`, by hand. Without the mend its jobs fell from 356 calls a second to 31, and with it they were back at 331 after 15 s. `congestion.rs` among the client's tests is in CI.
The simulator's `splits` tests have never failed, so they do not show this bug or its end.

**Cost.** A holder that dies behind a full link is replaced after 4 s. [G2600](bug-G2600-a-link-that-fills-at-a-stroke.md) remains.
