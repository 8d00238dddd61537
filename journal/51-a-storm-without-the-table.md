# A client is welcomed before its capabilities are in the table

**Problem.** In `storm`, the rank's one thread entered 12 million capabilities in its table, about 100 ns each, and the last client
waited for all of it. [33](33-following-the-stall.md) had already halved that by overlapping the cache misses.

The table has two readers: a change takes a topic from all who hold it, and a client gives one back. Neither needs an index, if the search is short.

| | |
|---|---|
| Search a client's list only when a change falls in one of its read grants | Not built. It would make coherence depend on grants being exact while the holder runs, where now they matter only for absent clients |
| **Deal the lists into 8,192 buckets, and search one bucket** | An append for each capability, and at most 1,500 comparisons for each topic of a change. The buckets go into the table in the background, each with a few topics that stay in the processor's cache |

The stall in seconds, with `--rate 20000`, on three idle machines of 8 cores, one run on each. The two builds also differ by some unrelated changes.

| | 2,000 clients with 6,000 each | 6,000 with 2,000 each | Memory more |
|---|---|---|---|
| Entered at once | 1.24, 2.74, 1.48 | 2.30, 3.59, 2.63 | 245 to 449 MiB |
| **Buckets** | **1.03, 1.82, 1.15** | 2.58, 2.77, 4.01 | 474 to 645 MiB |

With long lists it gains a fifth to a third. With the usual storm it gains **nothing** on 8 cores, which the clients share: there the profile is led by the
handshakes of both ends, and the rank's thread is not what is waited for. It was kept because that thread is the one part which more cores cannot help.
