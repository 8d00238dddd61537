# Waits of a second with no fault: narrowed, and not found

**Problem.** On 79 machines, single calls waited up to 1.6 s with no fault, at cool ranks too. After [62](62-a-link-that-drops-packets.md) the obvious guess was a
client's packet lost three times.

**That guess is wrong for the cool ranks.** Such a loss would strike a few clients. But in the two runs where a cool rank passed a second, each of the 24 generators,
on 24 machines, had a long wait:

| Offered | Ranks that passed 1 s | Each generator's longest wait, s | The other ranks' longest, s |
|---|---|---|---|
| 120,000 | 7 | 0.64 to 1.09 | 0.36 |
| 250,000, second run | 7 and 14 | 1.15 to 1.64 | 0.54 |

So a whole rank paused. At 50,000/s the same two ranks stood out, with 0.3 s against at most 0.07, and they had the same machines throughout.

| Suspect | |
|---|---|
| The host paused the virtual machine | Unlikely. It lost at most 0.1 core-seconds in any second, a sampler on it was never late, and no monitor deposed it |
| The whole store stalled | No: the other ranks went on |
| One append was slow, at an OSD or through loss on the way to it | Fits. A holder answers only within 500 ms of its last successful append, and Ceph's sockets back off like any others |
| The rank's own thread was busy | Not ruled out, but these ranks had little to do |

The records have neither the appends' times nor TCP's counters, so they cannot tell the last two apart. The next run on separate machines should keep both.
