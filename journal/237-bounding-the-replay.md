# 237. A quicker replay, and an allowance that does not compound

**Problem.** A cold standby took 12 s for 4 GiB of journal, against a goal of 5. That is processor time, half of it sorting, on eight threads at a third of the usual priority.
And each successor could add 128 MiB and a quarter to what it inherited, so nine that each died before a checkpoint would reach 4 GiB.

## The work
One journal of 790 MiB from `bench long-journal`, on the local store in memory. An optimised build without LTO, on four cores of a machine at a load of 90 to 130, so only the processor time means much.

| | Runs | User time of the successor, s |
|---|---|---|
| Before | 1 | 11.0 |
| Keys sorted eleven bytes at a time (`memory/sort.rs`) | 3 | 7.0, 7.8, 9.4 |
| That, with short keys padded by one copy, and edits kept in batches | 2 | 6.6, 7.2 |

All but the 11.0 and the 7.8 ran under the profiler. The old sort compared whole keys wherever their first 16 bytes tied, which is for all names in a directory. Sorting is now 17% of the replay.

**A wrong guess.** `memmove` had a fifth of the profile, and I blamed the growing vector of edits. Batches did not shrink it. Its largest caller is the first touch of each row's value, when the run is built. The rest is edits being moved by value, in many places.

## The threads
A takeover's jobs now run on up to 16 threads of their own at the usual priority, with 20 segments in flight in place of 12. A standby that only follows keeps to the low ones.
Four cores cannot show what that gains. By arithmetic 4 GiB is now about 46 core-seconds, or 3 s on 16 threads, and the edits, which are applied in order, take about as long. **The 5 s have not been measured.**
It costs a server 16 idle threads, and its peak of memory was 1.55 GiB, against 1.3 to 1.6.

## The allowance
| Option | |
|---|---|
| Excuse nothing | A long replay would be followed by a longer stall ([07](07-parallel-replay.md)) |
| Store the first successor's limit | A new field in a stored format |
| **Excuse only the most that any one holder has written since the checkpoint** | Kept. Frames already carry their epoch |

A holder may then write 128 MiB and a quarter of the longest term. So no term exceeds 171 MiB, and no journal 341, give or take a segment, however many die. At that bound changes wait for a checkpoint, as they would under one holder.

**Not done: the ledger is still outside the bound.** A cold successor reads and decodes it whole, in one job. Read grants are most of it, so a limit on them for the whole rank, beyond which the session with the most empties its cache, would bound it with no new format.

**Review.** A non-author read it, and a cold replay of 411 MiB passed its audit. Nothing was found. A successor at the journal's bound on a full store was not staged. [267](267-storms-and-the-ledgers-bound.md) bounds the ledger.
