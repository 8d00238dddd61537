# 315. Kestrel's load with its busiest subtrees split, and deaths under it

## The question
This was written before any machine was borrowed.

**Do 250,000 requests a second hold for ten minutes once the busiest subtree may be split, and what does each kind of death cost at that load?**
[The first run](270-kestrel-on-separate-machines.md) could not say. `kestrel` pinned 30% of the load to one rank, which ended at about 40,000, so its deaths were timed at 100,000 and 60,000.
One machine of 32 cores cannot say either. Servers, Ceph and 12,000 clients share its cores, its disk holds a sixteenth of the files, and a stopped process's kernel still acknowledges packets.

A split is not free. A job that leaves its subtree's rank links its reference across ranks, and reads its neighbours' inputs from all of them. On one machine all ranks draw on the same cores, so only that cost shows, and not the gain.

## The fewest machines that answer it
Those of the first run, for the same reasons, and three more OSDs, since 18 were up to 89% full: 32 servers of 8 cores, 21 OSDs and 3 monitors of 4, 20 generators of 6, two machines of 4 for mounts, and a compute node of 2 that dies.
