# 527. A shorter replay, and a journal that is still slow to fill

**Problem.** `worst-day` stalled for 16.4 s, of which 10.3 were the replay of 4 GiB. Its goal is 8. It needs a quarter of an hour to fill that journal, so it is seldom run.

**Neither goal was met or measured at full size.** My one run was ended after 450 s, while it was still filling.

## The replay
Segments are read side by side, but one thread applies the ledger's edits. Nearly all are a result, the acknowledgement that drops it a moment later, and a change to the count of inodes.
Each stretch's job now **condenses** its edits as it decodes them (`rank/src/ledger/condenser.rs`). It holds results back until they are acknowledged, merges acknowledgements, and adds up the sums. Any edit that is not known to be independent of those lets them all go first.
So the edits are no longer kept in batches. A sum that has already gone wrong, and is stopped at zero, may come out differently than edit by edit.

| | Before | After |
|---|---|---|
| Processor time of the replay's threads for 97 MiB, by `perf`. One run each of the tests' build, side by side | 1.46 s | 1.28 s |
| The replay of about 410 MiB, in `long-journal --scale 0.1`. One run of a release build without LTO, on 20 quiet cores and the local store in memory | Its fill did not end in time | 0.51 s |

Ten times the last is 5 s, which is arithmetic. What is left is mostly sorting, which is parallel.

## After the replay
The successor has a run for each segment, and a scan searched all 256. Each run now has a second filter, of the first nine bytes of its keys, so a listing passes over those that have nothing of its directory (`database/src/memory/run.rs`).
I found that by reading, and **its gain was not measured.** It adds about 1% to the replay. Nothing else was done for the 15 s in which capabilities come back.

## The fill
I guessed that packets were the cost, and gave each writer many jobs ([patch](527-many-jobs-on-each-writer.patch)).

| Clients, and jobs on each | Changes a second on three busy cores | On a quiet machine |
|---|---|---|
| 256, 1 | 6,200 | 11,900 with 26 clients. [311](311-how-the-goals-for-deaths-stand.md) has 24,000 with 256, on another machine |
| 32, 16 | 10,300 | |
| 16, 64 | 12,200 | |
| 32, 64 | | 16,000 |

That helps only where cores are short, so it was not kept. The holder used 77 µs for a change, in a flat profile. The writers' caches of 64 entries are probably too small for 64 jobs, so that each change needs look-ups too.
Even at a rank's best, of about 35,000 a second, 20 million records take ten minutes. So a quick fill must write the records to the database itself, as an import does, with sessions and results of its own. That was not built.
