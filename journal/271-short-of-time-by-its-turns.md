# 271. A rank is short of time when its turns fill the clock

## The problem
The balancer did nothing for a minute while rank 0 was at its limit and calls were seconds late ([journal 218](218-balancing-only-when-short.md)). Its sign was the time for which tasks were left in the rank's own queue.
But the driver gives a turn 32 messages, and 512 only once that many wait. A rank that is just at its limit works off each batch whole. So by the code, its queue is in the driver and the sockets, where the sign did not look.

## The options
| | |
|---|---|
| A lower bound for the old sign | It would still see nothing until a batch is too much for a turn. Not tried |
| Clients report how long they wait | That would notice a full link and cold reads too. But a slow store or a slow client looks the same, and clients are not trusted. Not built |
| **The driver says how long each turn took** | Built. It reads the clock there already. The bound is 70% of two periods in a row |

In these runs a holder that fell behind was in its turns for 80 to 90% of the time, and for 55 to 70% once it had given half away. So a rank that has just given work away may still be near the bound.

## What it gains
`rankfs bench hot-spots --ranks 2 --clients 800 --rate N`, on the local store, optimised without LTO. Each holder had two cores, so that one rank serves about 21,000 requests a second, and all else had four.
The machine's other cores were busy, and the builds also differ by unrelated work. Each pair was run once, in turn, with windows of 3 s (4 s in the last).

| Offered | First move by, s: before, now | Worst p99 of reads until it had caught up, s |
|---|---|---|
| 21,000 | 18, 12 | 5.3, 0.6 |
| 24,000 | 6, 6 | 2.3, 0.6 |
| 26,000 | 8, 8 | 2.9, 1.3 |

The 5.3 is inflated by a window in which the rate halved for no known reason. Both moved 1,100 to 1,600 directories once, and nothing went back. When 30% of the load then went to one file, and later to one subtree, the first window had 97% or more of the rate in every run of the new build.
But neither move made a rank short again, so **that the balancer follows a moving load is still not shown.** Three runs had a later dip of 3 to 9 s with no move in it, two of them with the new build. Those were not traced.

## What it costs
A rank gives work away sooner, and changes across the cut are slower. A turn's time includes any in which its thread had no core, so a rank on a starved machine counts as short, as it is.
