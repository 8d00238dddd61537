# Seeds and chaos with everything on, and two compactions that undid each other

Intents, witnesses, packs, short leases and snapshots were each tested on the build that brought them. These runs were the first at scale with all of them, at `6419922`, on 8-core machines.

| `rankfs-sim --jobs` | Seeds | Failed |
|---|---|---|
| `contents` | 100,200 | 30306055 |
| `mixed` | 30,000 | 30909461 |
| `witnesses` | 24,000 | |
| `intents` | 16,000 | |
| `leases` | 15,000 | |
| `hostile` | 8,000 | |
| `store-limits` | 6,000 | |
| `sealing` | 5,000 | |
| `snapshots` | 3,000 | |

| `rankfs chaos`, 100 s each | Runs | |
|---|---|---|
| The local store, 672 faults | 10 | Nine kept every promise. In seed 5221 a bystander waited too long. Two more were stopped before their end |
| RADOS, 116 faults | 2 | In both a bystander waited too long, in the run's first second. Nothing else was broken |
| RADOS, after those | 4 | No verdict. The kept files of the failed runs had filled the disks, and one run crashed |

## Two compactions that undid each other
In seed 30306055 two appenders waited for ever, on a healthy cluster. Their chunk was full, so each compacted it. The rank lays a compaction only where nothing has changed since it was
read, and it cannot tell the other's compaction from a write. The two fell into step. Each replaced the stripes that the other had spared, so the chunk stayed as crowded as it was, and both began again.

| Option | |
|---|---|
| A random pause before the next try | Not built. It would make the circle unlikely, and not impossible |
| Refuse every compaction that has been overtaken anywhere | Not built. A steady writer could then keep a chunk from ever being compacted |
| Refuse one that has been overtaken, and whose remains make no room | Built (`9485929`). A refusal changes nothing, so the other's compaction goes through whole. But a compaction's outcome then depends on the order of replays |
| **Let such a one succeed, and lay nothing** | Kept. It has the same effect, and always the same outcome |

## A live client is evicted: not mended
With `9485929`, 3 of 101,000 `contents` seeds evicted a live client: 30300425, 30316336 and 30338014. 20,000 `mixed` seeds passed. I guessed that a refused compaction had been replayed
with another outcome, and changed to the last option above. **The guess was wrong.** In the two traces that I read, the client replays nothing: after several faults of servers, a successor answers its `Hello` with `Evicted`.
And 30338014 fails in the same way at `6419922`, before any of this. The other two pass now, but probably only because their histories have changed, so they prove nothing and are not tests.
`rankfs-sim --jobs contents trace 30338014` **still fails.** In it the test's administrator orders evictions at 1.9 and 3.1 s, the client's connection is closed at the first,
and it is told only at 7.5 s, two holders later. So the eviction may be a just one that the checker does not excuse. That is not confirmed.

With the last option, 100,998 of the same 101,000 seeds passed. 30338014 and 30385325 failed, both with such an eviction.

## A needless takeover after the store's return: not mended
In seed 30909461 the store was paused for 7.8 s. Within 0.1 s of its return the monitors took rank 0 from its healthy holder, whose last beacon, from just before, still said that it could not reach the store.
The successor had been paused too, and had just reported the store as steady. I take it that the monitors compared a stale beacon with a fresh one, but I did not confirm that in their code.
The seed stops there, so it shows nothing about answers. **It still fails.**

## Following less for callers that wait: no gain
I also tried charging the mount's followers for each request that waits for a rank, so that they give up sooner on such callers. The real engine took 100.1 s with it and 101.3 s without, in one pair of runs.
In `programs` and `mdtest` the machines' own drift was larger than any difference. It was dropped.
