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

## What two runs showed
`rankfs bench hot-spots --store rados --ranks 4 --clients 2048 --rate 80000` at `cbf54362`, once, on a quiet machine of 32 cores. Each place of the load lasts a minute.

| 30% of the load is | Requests a second, by 10 s | p99 of reads | Directories moved |
|---|---|---|---|
| Spread, from a cold start | 52,000, and then 76,000 to 85,000 | 5 to 10 s | None |
| On one file and its directory | 74,000 to 77,000 | 5 s, and then 0.15 to 0.27 s | None |
| In one subtree | 80,000 | 0.33 to 0.54 s | 6,100 in 20 s, and then none |

The rate stayed above 90% after both moves, and nothing went back. But **this does not show that the balancer restores a rate,** since rank 0 alone could nearly serve it all. And it did nothing in the first minute, while calls were seconds late.
Either the sign is too deaf for a rank that is just at its limit, or the queue was not at the rank. That was not traced.
In `rankfs bench balance` with 1,024 clients in a closed loop, on a starved machine, it moved 1,972 directories between 14 and 22 s, and none in the next 14.

## Tests
A simulated turn takes no time. So the two older tests in `sim/balancer.rs` set the bound to zero, and are otherwise unchanged. `a_busy_rank_that_keeps_up_gives_nothing_away` runs their load under the default.

## Review
Somebody who wrote none of it let it move 1,952 directories under 700 checked clients, while two mounts copied, linked, compared and removed trees in them. Three times a holder was killed with every witness.
No answer was wrong, and `rankfs check` found nothing. The two changed tests are as strict, but no test has a rank that is really short. [Journal 271](271-short-of-time-by-its-turns.md) has since replaced the sign.
