# 535. A quarter of the size, before and after

## The question
This was written before any machine was borrowed.

**Have the waits fallen without a fault, at a silent holder and under overload,** with [paused clients](532-keeping-the-queue-out-of-the-network.md), [fewer packets](533-fewer-packets-and-shadow-queries.md) and fewer writes in a row?
And do two servers on each machine take over side by side when it goes silent?
One machine cannot say. Its loopback has no limit on packets, a stopped process's kernel still acknowledges them, and no host takes its cores.

## The fewest machines that answer it
A quarter of [the last run](462-where-the-time-goes-at-full-size.md), so that each holder has as many clients and requests: 8 servers of 8 cores, 6 OSDs of 4, 3 monitors of 2 and 5 generators of 6. `ca9f7bac` and the new code run in turn on the same machines.
