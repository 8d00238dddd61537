# Denser blocks, and what bounds a cold look-up

All on idle virtual machines of 8 cores, whose speed drifts by up to a third between runs. `docs/scale.md` has the whole
benchmark, before (`73f5860`) and after (`969da54`).

## 165 bytes a cached file
**Problem.** The aim is 150. A file is three rows. Each had 10 bytes of bookkeeping, and each key repeated a table's
number and most of an inode number that its whole block shares.

**Options.** A smaller row cache would save 8 bytes at most, and slow hot reads. Keeping blocks compressed would give about
50, but every look-up would decompress 8 KiB. Both were rejected on paper. **A denser form for cached data blocks** was
built: the keys' common start is kept once, and a row has a 2-byte tag and a 2-byte offset. The 4-byte heads went, since
a look-up finds its row by tag and only the start of a scan searches. The stored format is unchanged.

| Three runs each, alternately | Before | **Dense** |
|---|---|---|
| Bytes a file in the cache | 145.7 | 99.8 |
| In the whole process | 163, 166, 165 | 124, 124, 126 |
| ns a get, 1/n over 2 million cached files (`measure lookup`) | 311, 303, 281 | 272, 289, 277 |
| ns a change (`measure churn`) | 1,506, 1,464, 1,483 | 1,450, 1,494, 1,431 |
| µs to list 500 cached names | 17.1, 16.7, 17.1 | 21.7, 19.7, 21.5 |

So a scan pays 8 ns a row to put its keys together again.

## 6,000 cold look-ups a second
The rank's thread was a third busy, and the machine 70%, nearly half of that in the OSDs. So we counted the OSDs' reads,
and tried four things, one or two runs each, with switches in one build that was not kept.

| | Result |
|---|---|
| **Indexes, and blocks used twice, get eight laps of the eviction hand instead of one** | Reads a look-up fell from 2.2 to 2.3 to 1.9, and the p99 from 76 to 91 ms to under 50. Kept. |
| Reading tables from any copy, since one OSD got two thirds of the reads | Slower: 7,120 against 8,819 look-ups/s on one machine, and 6,713 against 11,260 on another. |
| 256 reads in flight instead of 64 | 11,304 against 11,260. |
| Not asking for an object's attributes with each block | Within the drift. |

The first works because every look-up needs a directory's blocks and two indexes, and these were being washed out by
blocks that nobody would read again. The second was our best guess, and we do not know why it lost.

**What is left** is one read for the entry and one for the inode, at what Ceph charges for a read. Only keeping attributes
inside the entry (`37`) would halve that, and it slows every change. More OSDs should help; that was not measured.
