# 218. The balancer acts only for a rank that is short of time

## The problem
It evened out rates whether or not that helped. Under a light load it moved 485 directories for no gain, and changes across each cut are slower. So it was off, and by default all load stayed on rank 0.

## What counts as short
| Sign | |
|---|---|
| Requests a second | What a rank can serve depends on the requests and the machine |
| The process's share of a core | A state machine cannot read that, and checkpoints count too |
| A throttled journal | A migration cannot run then either, and a slow store slows every rank |
| **Time for which tasks are left waiting at the end of a turn** | Chosen. The bound, 30% of two periods in a row, is a guess that was not tuned |

A rank that is short of cache, and waits for reads, is not noticed.

## Not back and forth
A rank gives nothing to a peer that is short itself, and only what is above the mean. A directory does not go back to a rank that it has been on until that rank has given nothing away for ten minutes.

## The default
A new cluster has it on. An older map cannot say whether anybody chose "off", so it keeps its setting.

## Tests
A simulated turn takes no time. So the two older tests in `sim/balancer.rs` set the bound to zero, and are otherwise unchanged. `a_busy_rank_that_keeps_up_gives_nothing_away` runs their load under the default.
