# G1101. Other ranks' changes starve while a file's own rank keeps changing it

State: mended, but for the length of the line behind a very slow store. An attempt at that failed

**Found by.** A model that tested sustained load, on real processes: `load/renames-of-staged-links-starve.py`.

**How it showed.** 768 jobs on four ranks linked, renamed and removed one reference. The 192 on its rank made 75,000 calls. The others made 3,100, and waited for over 60 s.

**Cause.** A transaction loses its vote if a row has changed since it was fetched. The row's rank remembered one loser, and held the row for 200 ms while that one was mostly asleep.

**Mend.** All losers stand in a line, the oldest first, and the rank calls each when its turn has come (`rank/src/txn/priority.rs`). The rank's own changes take their places by age too, so that a line which never ends does not starve them.
That cured the kind, but left the waits below. So a file that has had three names now also keeps its parent when another of its names moves, as it would for a link and an unlink. This load then forms no line at all.

**Cost.** The file's own rank no longer has it to itself, and a wait grows with the line, since each turn takes a commit. In one run of the script, with a lightly optimised build on a very busy machine,
that rank's jobs made 46,914 calls and waited up to 14.9 s. The others made 4,527, and waited up to 37.7 s. So nobody starves, but a longer line or a slower store can still mean a minute.
After the second mend, in one run each on a busy machine, the other ranks' jobs made 227,839 calls and waited up to 0.6 s, against 2,319 and 60 s just before it. A line still forms if the file itself keeps being changed.

**Test.** `renames_of_one_files_links_take_turns_on_all_ranks`, in which ten jobs now change the file, and `renames_of_a_resting_files_links_need_no_turns`.

**What is left.** With 90 such jobs and ten that change the file, the simulator's longest wait is 2.2 s at 5 ms a commit, 27 s at 0.5 s, 109 s at 1 s and 258 s at 2 s. `starvation::behind_a_slow_store_the_line_for_a_changing_file_takes_under_a_minute` is expected to fail.

**Tried and failed** ([the patch](bug-G1101-call-the-whole-line.patch)). The whole line was called at once, so that its members could share a commit. That halved the wait at 5 ms, and changed nothing at 2 s, where a loser is forgotten between its tries.
With losers remembered for 10 s too, the waits were 7.5, 19 and 86 s at the three slow commits. That is far shorter, but still over a minute at 2 s a commit. And the oldest no longer goes first, which is all that bounds a wait, while a dead coordinator's operations stay in line ten times as long. So it was not kept.
