# A140. A killed job's writes are dropped where nobody else wrote

State: partly mended. The rest is open

**How it showed.** Two nodes wrote alternate records of 1,000 bytes. One job was killed after its last write had returned, while its rank paused. 872 of its 1,000 records were zeros, and a later `fsync` succeeded.

**Found by.** A tester of the clients, on real processes.

**Cause.** A killed job's commit goes [beneath later changes](75-beneath-the-rerun.md). A chunk remembered 128 changed ranges, and beyond that took neighbours as one, with the gap between them. One commit can have that many.

**Mend.** A chunk now remembers exactly what its last 128 commits changed, in up to 6,144 ranges (`namespace/src/rows/contents.rs`). A commit's ranges are noted in one pass, and a long list counts against the task's budget.

A tester of this mend showed the same loss where the other node stored through a mapping: a write-back of over 64 parts was joined, gaps and all. Parts of 700 bytes on average, with gaps as long, are no longer joined. At first the gaps did not count, and another tester found that filling 64 MiB with one unchanged byte in 800 then took 8.7 s, from 0.78.

**Test.** `killed_jobs_records_are_dropped_between_anothers_stores` for that, `a_change_of_many_ranges_hides_nothing_between_them`, `a_chunks_list_stays_short_for_a_log_and_is_bounded_for_any_writer`, and the case `killed_jobs_records_are_dropped_between_anothers`.

**Cost.** The row of a chunk that is written in many small pieces is larger, by about 14 bytes a range, and each change of it journals the whole row. Not measured. No format changed.
A mapping that is filled in long parts with long gaps is written back more slowly: 32 MiB of 1,000-byte parts and gaps took 1.4 s, against 0.35 s.

**What that left.** A killed job's last bytes can still be dropped, with no error:
- if the chunk has had over 128 commits since that job last wrote, or has over 6,144 ranges;
- if later writes cut one of its commits into over 128 more pieces, which keeps the extents of a chunk bounded. The longest are kept. `killed_jobs_long_write_is_dropped_between_anothers_records` shows that, and was expected to fail;
- between over 64 shorter or closer parts that another node stores through a mapping: `killed_jobs_short_records_are_dropped_between_anothers_stores` was expected to fail;
- by reading, between holes of whole chunks, if more than eight were punched meanwhile.

An exact record would need rows without bound for each chunk, and a client that can split one stored piece over several commits. Neither was built.

**Review.** On real processes, the case fails on the old program and passes on the new. In 194 random layouts on the local store and 110 on RADOS, with records of 700 bytes or more, a killed job lost nothing and covered nothing of the other node's. A file with 40 chunks of 6,000 ranges each came through writes, a move between ranks and a takeover.
But the mend as it was at `7c23973` does not help if the other node stores its records through a mapping. A write-back of over 64 parts is joined, and all between them counts as changed. So 199 of a killed job's 200 records were dropped, as on the old program.

**Review.** Of the mend for mappings, on real processes: its case fails on the old program and passes on the new. Its first form made a dense fill with one unchanged byte in 800 eleven times slower, which is mended: 64 MiB take 0.87 s, against 0.78 s before.
A killed job's records of 100 bytes between stores of 1,000 are still dropped, 199 of 200, as on the old program.

**Second mend.** See [journal 166](166-a-late-write-is-kept-or-reported.md). A late commit that is cut into too many parts is now split by its client, and loses nothing.

**What is left.** The other three ways of dropping bytes, but no longer in silence: the mount logs an error, and the file's next `fsync` there gives EIO. `killed_jobs_short_records_are_dropped_between_anothers_stores` is expected to fail, and `killed_jobs_short_records_are_not_dropped_in_silence` passes.

**Third mend.** A joined write-back now names the ranges that were stored to (`WriteKind::Rewrite`), so stores through a mapping count as writes do, and the rule that sent long parts one by one is gone. `killed_jobs_short_records_are_dropped_between_anothers_stores` passes.
It names up to 1,024, and none if the gaps average under 4 bytes: a fill of random data leaves one byte in 256 as it was, and would give every chunk the longest list.

**Why the rest cannot be mended.** What is left is the history's bound: 128 commits or 6,144 ranges in a chunk, or eight cuts, between a job's last write and a commit that came over 200 ms after its kill. Each byte of that commit must go on top if nobody has written it since, and beneath if somebody has.
Others can write any subset of a chunk meanwhile, with any values, the old ones too. So no comparison of contents tells, and an exact answer takes a version for each byte, for as long as any client might be away, which is ten minutes. The ways round each break a promise:

| Candidate | What it breaks |
|---|---|
| Keep the killed job until its commit | A killed job goes in 200 ms, whatever is down |
| Have the others wait before the rank forgets | A dead writer would stall the file's live ones until its eviction, for 45 s. No rank knows who has uncommitted writes |
| In doubt, go on top | It destroys the rerun's synced bytes for a dead job's unsynced ones |
| No bound | Each commit journals its chunk's whole row, which could reach 56 MB. A task's record has a hard limit |
| Join only ranges that touch | It moves the bound, does nothing for a file that was filled beforehand, and makes scattered writes journal 86 KB each |

So unsynced bytes of a killed job give way, and that is reported. `killed_jobs_short_records_are_not_dropped_in_silence` shows it with 7,000 records.

**Worked out later, and not built.** "No bound" assumes one row. Each join could instead write the ranges that it forgets into a further row, keyed by chunk and version, to be deleted after ten minutes.
A late commit that meets a rough range would refine it by the rows since the version that it saw, the newest first, and fail as now if one is missing.
That takes a new kind of row in moves, checks and repairs, and a write for every 64 or so commits of any log. It also takes a commit in steps, since ten minutes of a busy chunk do not fit in one task. Cuts, and a longer absence, would still lose bytes.
`killed_jobs_records_are_kept_between_very_many_of_anothers` is expected to fail.

**Fourth mend.** The bound of 128 commits is gone. Changes are joined by age only at the end of a list that grows as a log's does, and never with the first of that run. `killed_jobs_records_are_kept_between_many_commits` fails without this.
A chunk that is written in scattered pieces now journals up to 6,144 ranges with each commit. That cost was not measured.

**Fifth mend, for logs.** A late overwrite of a log's record was dropped after 128 appends, since the old ones are joined at the latest version. But a log needs no history: the late commit says how long the file was when its writer last saw it.
A change that only made the file longer is now marked, and hides nothing below that size, unless the file has been truncated since. The writer's own truncation counts too, or its late write would cover what others appended after that.
`a_killed_jobs_overwrite_of_a_log_outlives_many_appends` fails on `52e42752`. The mark is a spare bit, so old rows are read as before. It makes each of a log's 128 entries 8 bytes longer, by the encoding. An append of 50 bytes took 941, 846 and 1,034 µs before, and 786, 934 and 1,096 after, at a load of 180.

**Still open:** over 6,144 ranges, over 1,024 in one write-back, eight cuts, and over 128 commits that each overwrite old bytes and begin where the one before ended, if the writer looked in the middle of those. All are reported at the next `fsync`.
The table above says why any bounded history loses. The further rows would move the bound to ten minutes, and were not built.
