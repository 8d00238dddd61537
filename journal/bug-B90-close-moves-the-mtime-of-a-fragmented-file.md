# B90. `close` moves the mtime of a fragmented file

State: mended

**How it showed.** After 3,000 scattered writes of one byte, the mtime after `close` was a few microseconds later than `fstat` had shown, in 20 of 20 files.

**Found by.** A tester of the mend of [C200](bug-C200-times-stand-still-when-clocks-differ.md), on real processes. Before that mend the step was of nanoseconds, which few programs see.

**Cause.** A compaction that a commit needs was dated like the last write, and not a little earlier as the commits are ([B10](bug-B10-contents-change-and-times-do-not.md)). So each later commit had to step beyond it.

**Mend.** It is dated as they are.

**Test.** The case `close_moves_the_mtime_of_a_fragmented_file`, which fails without the mend.

**Cost.** None.

**Review.** Its case fails just before the mend, and passed 25 times with it. Over 150 runs of large, scattered or single writes, `close` never moved the times that `fstat` had shown.
