# A second reading of the rank's bounds and the storage engine

Someone who wrote none of it read the work of entries [78](78-purging-in-steps.md), [83](83-a-budget-inside-the-view.md) to [85](85-a-successor-must-not-die-the-same-way.md)
and [89](89-the-end-of-a-segment.md) to [93](93-a-server-is-judged-by-its-own-progress.md), looking for the legal input that breaks it, and tried the likeliest on real processes.
That found no lost data, wrong answer, open door or stopped rank. It found three faults in the use of resources, one false warning, and two weak tests.
All runs used the development build and a local store in memory, on 32 cores with a load of 100 to 235, so no time here is a speed.

## The holder's 4.2 GB was no leak
A holder that was purging 1,000 files of 100 GiB grew by 1 MB a second while it only deleted blocks. That is about 64 bytes a deletion, so my first guess was a leak in the path of one.
An allocator that counted the live bytes showed otherwise: with 200 such files, 57 MB were live and level, while the process held 1.1 GB and grew at the same rate as before.

It had 539 threads. The local store ran each operation on a pool that starts a thread whenever none is idle, up to 512. A thread that has finished but has not yet been scheduled does not count as idle, and
under steady work none rests long enough to end. The allocator keeps pages for each thread and each size, and those fill slowly.

The local store now has 64 threads, and 32 more for deletions, so that no append waits behind those (`1209e1b`). RADOS needs no thread for a read, a write or a deletion.

| 200 files of 100 GiB | Threads | Resident while only blocks are deleted |
|---|---|---|
| Before | 539 | 1,084 MB, and 1,145 MB two minutes later |
| After | 65 | 218 MB, and 217 MB over a minute later |

Two later runs peaked at 835 and 886 MB, and ended at 285 and 393. I did not run the 1,000 files.

## A step of the purge was four turns long
While the rows went, another client's safe create took 100 to 1,000 ms, time after time. I suspected that the purge drove the journal to its throttle, but the counter stayed at zero, and a profile was flat.
A step deleted 8,192 rows, steps followed each other without a gap, and a safe create needs several turns. A step now takes at most a turn's worth of one file, which is 2,048 rows.

| | Files | The slowest safe create | All freed in |
|---|---|---|---|
| Before, in two runs | 200 | 479 ms; 1 s | 162 s; 215 s |
| After | 100 | 227 ms | 75 s |
| After, at a load of up to 235 | 200 | 347 ms | 152 s |

So **the limit of 250 ms is not shown to hold.** In one sample the engine's thread waited for a core for longer than it ran, and only a quiet machine can settle it.

## File locks set off merges of the whole rank
A row leaves no tombstone if it was known to be absent when it was made. A lock's two rows were written unread, so each lock that came and went left two, and every later request for that file stepped over them all.
The rule that wasted scans call for a merge ([90](90-compaction-in-steps.md)) then did as it was told. With one lock held, and eight processes locking and unlocking other bytes, a rank of three inodes was checkpointed and merged
about once for every 2,000 locks. A large rank would merge less often, and its locks would be slower meanwhile. The rows are now looked for before they are written, without waiting for a cold block.

## A drain that was called stuck
A drain waits for its rank's deleted files to be freed, and neither their purge nor the deletion of their blocks counted as progress. So after a large `rm -r`, `status` would have warned for as long as that took. Both count now.
The warning had no test, and has one.

## Tests
- The planted `NoLease` was first noticed by seed 458 of the 2,000 allowed. The fault that strands a client lets it ask other servers, and its workers are soon all waiting for a change.
  `--jobs zombies` cuts it off from those too, and has it read whatever the others change. The breach is noticed by 9 of its first 100 seeds, and without the breach 1,000 seeds pass.
- The reference excused ELOOP at 32 levels even where the ranks' limit was 4,096 ([36](36-tests-that-were-changed.md)).
- A page of `client list` is now as long as a turn, so that a test can have several. The command asks until a page is empty, so every test that runs it follows a second page.

## What held
| Trial | Result |
|---|---|
| 82 takeovers in 100 s, by kills, pauses, failures and handovers, while four jobs rolled the journal with attributes of 60 kB | No journal or manifest was taken for an older copy. Every value read back right, and `check` and `journal verify` passed |
| A drain of seven files of 6,000 chunks while they were overwritten, truncated, punched, locked, linked, renamed between ranks or open and unlinked. It ran twice, once with both holders killed | Every chunk read back right, and `check`, which ran throughout, found nothing |
| A tree of 1,500 directories, each renamed in from one of three ranks at random, pinned to one rank and then to another | All of a sample of 150 had moved, each time |

## Left as it is
These are from reading alone.
- By my count a write fits the task's budget unless all its 32 chunks are nearly full and its file is also being moved by a drain. It would then fail with E2BIG. So might a confined client's rename
  some thousands of levels down, where ELOOP is documented.
- `check` keeps 100,000 findings of a pass. A half-moved directory with more names than that could crowd real damage out of one pass, which would clear it.
- If the reports of the quarantine take over 2 s to read, and set aside a search that is under way, the holder polls without rest until that is resumed. It still serves.
- A completely full store still stops a rank, a checkpoint does not go round an object that hangs, and a holder that is killed outright names no task.

The slow-store lease and the monitors' judgement of servers were read, and not tried again on RADOS.
