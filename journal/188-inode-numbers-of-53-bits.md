# Inode numbers of 53 bits

**Problem.** An inode number is a rank (10 bits), a generation (6), a range (31) and the low bits of a request (16). Outside rank 0 it is above 2^53, where a double cannot tell neighbours apart ([C282](bug-C282-inode-numbers-collide-as-doubles.md)).
Programs must see a smaller one, the same on every node and for ever, never two alike, and also in the stores that exist.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Hash to 53 bits | Two of 100 million files are alike with a chance of 43% |
| A table in each mount | Another number on each node, and after each remount |
| Issue short numbers from now on, and renumber old stores | The number is in keys, entries, tokens, blocks and snapshots, and snapshots never change |
| Store a second number in each inode | Listings need it in each entry too, and old rows have none |
| Cut the range to 21 bits | A rank takes a range for each session. Two million would last a site that starts a million programs of the C library a day for two days, and one step over a damaged journal takes half of them |
| **A prefix code for the rank and the generation** | Chosen |

## Choice
Few clusters have many ranks, and few are restored often. So small values get short codes, and the range gets what is left (`proto/src/inode_numbers.rs`). Rank 0 keeps the numbers that it had, until a restore.
Nothing stored changes, and the kernel's node ids are the same numbers, so `/proc` agrees with `stat`.

| Ranges | No restore | After 1 to 4 | After more |
|---|---|---|---|
| Ranks 0 to 15 | 2^31, as before | 2^28 | 2^24 |
| 16 to 143 | 2^27 | 2^24 | 2^20 |
| 144 to 1,023 | 2^24 | 2^21 | 2^17 |

The last corner cannot be much better: 880 ranks in 59 generations are 2^15.7 pairs, so even half of all numbers would give each 2^20 ranges.

Past its limit a rank refuses new inodes with ENOSPC, and does all else. `rankfs status` warns from 80% on. That also closes an older hole: after 2^31 ranges it ran on into the next generation's numbers, which a restore could then issue again.
If the first release has gone past a limit, those inodes show their whole number with the top bit set: too large, but still their own.

## Left undone
- Numbers of 32 bits would need that denser issue and a renumbering. A program built with `-m32` and no `_FILE_OFFSET_BITS=64` got EOVERFLOW from `stat` and `readdir` on rank 1, and worked on a new rank 0. With that definition it worked on both.

## Review
No place was found that mixes the shown number with the stored one ([186](186-where-an-access-list-lives.md#review) has the method). But a real site can meet the limit on sessions: [C332](bug-C332-readers-use-up-inode-numbers.md).
