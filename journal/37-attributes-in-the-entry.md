# Attributes inside the directory entry, or in rows by inode number

**Problem.** A look-up reads the entry and then the inode's two rows, which lie in another block. In the first profile of a
rank serving reads, finding rows was 35% of its thread. CephFS keeps the inode inside the entry, and pays for that with
a separate way to find a file by its number.

**Options.** Both were built behind the same logical rows, so operations, transactions and the simulator's checks were
the same. The second passed 300 simulator seeds.
1. **Apart.** `Entry(dir, name)`, `Inode(ino)` and `Counts(ino)`.
2. **Inside** (commit `aa21469`, removed by `bde166e`). A file's attributes follow its entry in one row, and `Inode(ino)`
   points there. A file that loses that name has its rows apart again. About 200 lines, and row-cache slots twice as large.

One rank on the local store in memory, 32 shared cores with other work running, the benchmark at real-time priority,
alternating runs of 4 to 6 s. Every run is shown, in thousands of requests a second.

| | Apart | Inside |
|---|---|---|
| `pipeline`, 512 clients, closed loop | 144, 161, 165 | 153, 156, 139 |
| Reads, 1,000 clients, all cached | 201, 237 | 277, 243 |
| Safe changes, the same | 112, 116 | 104, 108 |
| Reads, block cache of 8 MB for 40 MB of tables | 171, 146, 155 | 183, 178, 147 |
| p99 of those reads, ms | 42, 44, 48 | 15, 12, 17 |
| Safe changes, the same | 106, 114, 103 | 75, 96, 90 |
| Holder's peak memory under `pipeline`, MiB | 196, 190, 196 | 243, 238, 234 |

**Choice: apart.** On the mixed load they tie. Inside reads about a tenth faster and has a third of the p99 when blocks are
cold, since it waits for one read instead of two in a row. But it changes 7 to 20% slower: every name is stored twice, and
an unlink must unpack the file. It is also a second representation that every scan has to know about.

**A wrong guess.** We expected a third of the row reads to mean far faster look-ups. Most of the cost was a binary search
among names that begin alike, and a 16-bit tag for each row (`27b61c0`) took that away from both designs.

**Not measured:** cold reads from RADOS, where each takes 0.6 ms and the case for *inside* is strongest. If a namespace
far larger than memory turns out to be bound by those, this is the commit to bring back.
