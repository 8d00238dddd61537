# 270. Kestrel's load, and deaths under it, on separate machines

## The question
This was written before any machine was borrowed.

**Does Kestrel's load hold on separate machines, and what does each kind of death cost at that load?**
One machine of 32 cores cannot say. It serves half of the 250,000 requests a second, since servers, Ceph and 12,000 clients share its cores.
Its disk holds a sixteenth of the files. Its "silent machine" is a stopped process, whose kernel still acknowledges packets.
And the last runs on many machines are older than witnesses, racks, spare connections and the watch on OSDs. They left two things open:
waits of 1.6 s with no fault ([journal 63](63-waits-with-no-fault.md)), and of 15.6 s after a lost machine ([62](62-a-link-that-drops-packets.md)).

## The fewest machines that answer it
| | Machines | Cores each | Why |
|---|---|---|---|
| Servers | 32 | 8 | 16 holders and 16 standbys, which must die one at a time. Any may get the busiest rank, which took about 5 cores with its tunnel |
| OSDs | 18 | 4 | Three copies of 1.8 billion files are 250 GiB, and a disk has room for 22 |
| Monitors, rankfs's and Ceph's | 3 | 4 | One in each rack |
| Generators | 20 | 6 | A tunnel carries about 60,000 requests a second, and the peak is 1,000,000 |
| Mounts | 2 | 4 | The pipeline, and timed calls through the kernel |
| A compute node that dies | 1 | 2 | 1% of the clients |
