# 535. A quarter of the size, before and after

## The question
This was written before any machine was borrowed.

**Have the waits fallen without a fault, at a silent holder and under overload,** with [paused clients](532-keeping-the-queue-out-of-the-network.md), [fewer packets](533-fewer-packets-and-shadow-queries.md) and fewer writes in a row?
And do two servers on each machine take over side by side when it goes silent?
One machine cannot say. Its loopback has no limit on packets, a stopped process's kernel still acknowledges them, and no host takes its cores.

## The fewest machines that answer it
A quarter of [the last run](462-where-the-time-goes-at-full-size.md), so that each holder has as many clients and requests: 8 servers of 8 cores, 6 OSDs of 4, 3 monitors of 2 and 5 generators of 6. `ca9f7bac` and the new code run in turn on the same machines.

## How it ran
By `scripts/site`, with default settings, on Ceph 16.2 with a copy in each of three racks. It took 41 core-hours. **Each run was made once.**
`ca9f7bac` was a release build. The new code was `dbf16581` but for unrelated commits, and had no link-time optimisation, which counts against it. It lacked the mend of [G2601](bug-G2601-a-stall-looked-like-a-full-link.md).
Hosts stole up to a third of a machine's cores, at different times in each run. Rates are without shadow queries, which I took out of the old ones.

### 3,000 clients, 20 million files and the balancer on
`--ranks 4 --clients 3000 --rate 62500 --files 5000000 --everywhere --unpinned --seconds 60 --then 62500:25,250000:25`

| | Before | After |
|---|---|---|
| A minute at 62,500 a second: the jobs' calls a second | 46,600 | 49,100 |
| Shadow queries a second | 205 | 50 |
| Packets for each call, as the generators count them | 10.3 | 9.5 |
| A typical call, and the slowest 1%, ms | 9 and 154 | 12 and 153 |
| A typical link, ms | 99 | 71 |
| The longest call, s | 0.61 | 0.59 |
| A holder goes silent: the longest call, s | 1.48 | 1.58 |
| Flat out: calls a second | 98,200 | 95,500 |

- **Nothing was wrong before, at this size,** so nothing fell. No machine lost half its cores, as some did at full size.
- The count of packets seems to include the tunnel's own, so only the ratio means anything: 8% fewer.
- **The two silences do not compare.** The second came later than I meant it to, in the stage that ran flat out, and so it also lowers that rate.
- **A holder handed over for stolen cores,** as [designed](534-stolen-cores-and-shared-hosts.md), when its machine had lost 27%. No call took over 0.68 s. None had taken longer before it either, so that move was harmless and perhaps needless.

### Overload: 18,000 clients
`--ranks 4 --clients 18000 --rate 300000 --spread 2 --seconds 30`

| | Before | After |
|---|---|---|
| The jobs' calls a second | 64,100 | 72,700 |
| Requests a second | 90,000 | 98,900 |
| Shadow queries a second | 34,200 | 14,600 |
| Packets that the generators sent again, each second | 51,100 | 3,400 |
| A typical call, and the slowest 1%, ms | 108 and 3,473 | 194 and 1,581 |
| **The longest call, s** | **28.7** | **5.7** |
| Seconds for which calls went on after the load had stopped | 18 | 4 |

So G630 showed on real machines, and the mend ended it. The old run had worse luck, though: two of its holders lost 16 and 21% of their cores at worst, and none of the new run's lost over 9% while it was measured. One had handed over just before.
Shadow queries are still 13% of what is sent. I guess that they are first visits to directories below a spread one, for which every rank is a candidate.

### Four servers on each machine
`--ranks 16 --clients 3000 --rate 62500 --seconds 30`, on the same eight machines. Each had one to three ranks, and no machine's ranks shared a standby's machine.
One with three ranks went silent. They went to three different machines within 0.15 s of each other, and **the longest call took 1.59 s.** Before that, none took over 0.35.

No answer was wrong in any run, nobody was evicted, and only the holders that were cut off were deposed. The benchmark counts a handover as a false alarm, so read the monitors' logs if it reports one.

## What went wrong
I lost the first run, by stopping the daemons on the machines that had no generator to wait for. That cost 9 core-hours.

## Not done
No release was built with a profile, the holder and the client were not profiled, and no copy was cut. `kestrel` was not timed on 32 cores. On five it shows no gain, and [longer waits](bug-G2602-pauses-on-saturated-cores.md).
