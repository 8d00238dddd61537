# The memtable and the caches

**Problem.** One thread must take 100,000 changes and 400,000 look-ups a second. All times here are processor time of
that thread, from the `measure` example on an in-memory store, and include making and checking the rows. The machine was
overloaded (load 65 to 110 on 32 cores), so compare within a table only. Three runs each, the two designs side by side.

## Memtable
A change is four rows written and one or three read.

| | ns a change |
|---|---|
| `BTreeMap` with a Bloom filter (last in `21430dd`, removed in `8495d2b`) | 3,051, 3,274, 3,517 |
| **One buffer, a hash table, and sorted stretches that merge as they grow** | 2,105, 2,257, 2,210 |

A full memtable (4 MiB) is packed into a compact run by a job, and a checkpoint merges runs. So a holder, a follower and
a long replay all keep recent rows in the same form, and nothing big is ever built or freed on the rank's thread.

## A cache of rows in front of the blocks
I guessed that a cached block would answer in 300 ns. It takes three binary searches, and about 1,000 ns once the blocks
outgrow the processor's caches. So 32 MiB of one-line slots sit in front, and commits write through them.

| ns a get, popularity 1/n over | Blocks alone | **With the row cache** |
|---|---|---|
| 1,000 files | 384, 414, 499 | 41, 42, 60 |
| 100,000 files | 776, 802, 1,046 | 201, 221, 223 |
| 2,000,000 files | 965, 982, 1,007 | 547, 559, 574 |
| (ns a change) | 1,764, 1,807, 2,264 | 1,967, 2,004, 2,029 |

The aim of 200 to 300 ns is met up to about 100,000 hot files and missed beyond. Keeping each block's shared prefix beside
its slots, to save a cache miss, changed nothing that could be measured (492, 508, 564 before; 499, 492, 579 after).
Listing a cached directory of 500 takes 20 to 25 µs. A wholly cached file cost 138 bytes, beside the row cache; `56` made it 100.

## The block cache
- It has the tree's shape, not a hash table's. So a compaction builds its output already warm, keeping the blocks whose
  rows were cached before, and the swap costs the thread nothing.
- An operation that misses starts again, so it needs all its blocks at once. Pinning would need every caller's help.
  Instead the cache's clock ticks only when earlier fetches are back, and the last three ticks are never evicted.
- Indexes, and blocks that were used twice, are kept longer than blocks that were used once (`56`).
- The manifest lists up to 2,048 hot partitions, which followers fetch two at a time.

**The weak case** is popular files scattered evenly over a huge rank, since each drags in two indexes of about 25 KiB.
On Ceph, with 112 million files and 1.4 GiB resident: 1/n over all of them gave 8,000 to 23,000 look-ups a second, bound
by 14,000 to 26,000 misses a second. Over 20,000 of them it took 8 s from cold to pass a million a second, and filled the
1 GiB cache. Storing filters apart from indexes would shrink that several times, and has not been tried.

## Long turns come from the allocator
In ten minutes on Ceph, the longest turn took 35 ms for the holder and 220 ms for the standby, though neither does such
work. The allocator appears to: it gives freed memory back on whichever thread is at hand, and has the kernel zero huge
pages. One run each of 100 s, in memory:

| mimalloc | Holder's longest turn | Standby's |
|---|---|---|
| As it comes | 12.2 ms | 19.8 ms |
| `MIMALLOC_ALLOW_THP=0` | 17.6 ms | 5.4 ms |
| `MIMALLOC_PURGE_DELAY=-1` | 9.1 ms | 0.3 ms |
| Both | 3.4 ms | 0.3 ms |

Never purging keeps a process at its peak of memory, so the settings have been left alone.
