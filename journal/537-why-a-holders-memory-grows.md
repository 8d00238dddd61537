# 537. Why a holder's memory went on growing

**Problem.** In 45 minutes of short jobs that left few files behind, one holder grew from 82 to 186 MiB, and had not stopped.

I ran such jobs for 30 minutes on two clusters, and read `rankfs_rank_cache_bytes` beside the process's size. The second made checkpoints eight times as often, and had almost no cache for tables.

| Rank 0's holder, MiB | After 1 minute | 13 | 28 |
|---|---|---|---|
| With the defaults: the process, and its caches | 90, 0 | 136, 20 | 158, 45 |
| With `checkpoint_bytes` and `cache_bytes` of 4 MiB | 69, not noted | 210, 113 | 351, 249 |

**It is the cache of packs.** Each checkpoint puts its small files there, and pages leave only when it is full, even if their packs have been deleted. The live packs were 1 MiB throughout. Apart from the caches, the first holder stayed at about 115 MiB from the 13th minute on, and the second at 100.
The cache's bound is 256 MiB, besides `cache_bytes`, so this is no leak. I changed nothing but the guide: dead pages are the oldest, and so displace no live one for long.
