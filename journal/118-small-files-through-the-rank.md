# 118. Small files go through the rank, and are not packed by their client

**Problem.** A file of over 4 KiB was an object of its own, and `close` waited for it. In Python's library that is 1,194 files of 1,862, and only 143 are over 64 KiB. So `tar -x` was no faster than on ceph-fuse,
and a cluster would come to hold a billion tiny objects. The design left a trade-off open: send the bytes with the change and let the rank pack them, or pack them in the client.

## The designs
- **Through the rank** (`8041b7c`). The bytes of a file of up to 64 KiB stay inline in its one chunk, as pieces of up to 4 KiB always did. So they need no new row and no new message, and migration, drain and replay carry them as they are.
  The database moves them to packs at a checkpoint ([137](137-packs.md)).
- **In the client, together.** Files that are being closed at one time share an object, and each `close` waits for it. Every promise holds as before.
- **In the client, behind.** `close` commits a pointer into a pack that is written up to 50 ms later. A reader that comes sooner waits for the writer.

Both client designs are in `b9e6ab3`, behind `RANKFS_CLIENT_PACKS`, and `480d5e4` removes them. They read a pack 1 MiB at a time. They leave out what could only slow them down: nothing counts a pack's live files, so none is
ever freed or rewritten, and `fsync` does not wait for one.

## The figures
One build, on RADOS with three copies, on 8 cores of a virtual machine that ran nothing else but whose speed drifted by up to a factor of two. Each design had its own two mounts of one cluster, and they took turns.
Seconds, for Python's library (93 MB), with every file's checksum compared.

| | `tar -x` | Reading it on the other mount |
|---|---|---|
| An object for each file, with everything else as it is now | 10.2, 9.6, 11.8 | 2.6, 2.6, 3.0 |
| **Through the rank** | **6.3, 4.9, 4.6** | **1.6, 1.9, 1.7** |
| Through the rank, up to 256 KiB | 4.9, 3.7, 5.4 | 2.0, 1.7, 1.6 |
| In the client, together | 10.1, 9.2, 10.9 | 2.9, 2.5, 2.9 |
| In the client, behind | 5.2, 4.8, 6.9 | 2.6, 2.3, 2.4 |

An earlier set, with a new cluster for each design, is left out: the machine slowed to half its speed during the two client designs, as their reads showed, and they took 10.6 to 18.7 s.

Then many writers at once: `bench flood --faults 0 --seconds 8`, with 64 clients on one rank, twice each in turn. Sixteen clients shared each process, and so each packer, which flatters both client designs.

| | Operations a second | Holder's CPU seconds | The store's | A bystander's safe change, p99 in ms: alone, and in the flood |
|---|---|---|---|---|
| An object for each file | 3,019; 3,319 | 8, 9 | 35, 37 | 13, 120; 15, 101 |
| **Through the rank** | 4,969; 4,976 | 16, 15 | 21, 20 | 21, 69; 13, 58 |
| In the client, together | 3,219; 3,756 | 9, 10 | 35, 36 | 16, 91; 17, 94 |
| In the client, behind | **7,501; 8,032** | 15, 15 | 21, 21 | 16, 70; 15, 65 |

So "behind" takes half as many files again from a flood. No design keeps the bystander within twice its p99 when the flood, the servers and Ceph share 8 cores. Those runs are from before the budget was last tuned.

## The choice
**Through the rank.** "Together" does nothing for a program that closes one file at a time, which is most programs, and it then makes as many objects as before. "Behind" is as fast for one writer and faster for many, but after a node's death a closed file
points at a pack that will never exist. Readers would have to wait for that node until it was evicted, and then lose bytes that the file's size had already shown them. Through the rank, a witness has the bytes before `close` returns.
Client packs would also need a count of each pack's files across ranks, and someone with the right to rewrite another credential's objects.

**What it costs.**
- A rank now serves its small files' bytes. The store's disks share out reads of blocks among themselves, and one rank does not. Thousands of nodes that start one environment at once will meet that limit. `bench imports` reads no contents, so it does not show this.
- A flood of small files competes with names for one journal. Hence the budget below.
- Each commit journals its chunk whole. A log that gains a line at a time would have written 32 KiB for each, on average, until it outgrew the limit. So after 32 commits such a file is compacted into blocks in the background, as a large one is.

The limit stays at 64 KiB. 256 KiB should save 123 writes to the store in that tree, about a second, but three runs could not show it, and it would quadruple the work that one write can give a rank.

## The budget
The database says whether its journal has room for contents. If it will have some soon, a write of over 1 KiB waits in the rank's fair queue while other changes pass. I chose waiting over sending a flood round the rank,
because a flood is exactly what would make the most tiny objects.

Only while the data pool takes no packs is a small file refused, and its client then uploads a block. That turned out to need a rule: block ids are given out in the order of a file's pieces, so that no commit needs an id which a later
one holds. A refused piece would ask for its id out of order. So a file uploads nothing until its small beginning has been committed.
