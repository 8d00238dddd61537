# A3313. A purge from a machine whose clock is ahead takes every file

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** With a clock 40 days ahead, `--unused-for 30d --delete` removed files that were seconds old.

**Cause.** Ages went by the command's clock.

**Mend.** They go by the ranks' ([701](701-one-time-for-the-cluster.md)), and a removal is refused if the two differ by over a hundredth of the age. A rank also refuses a command that is an hour ahead, which covers level 2 and older commands.

**Test.** `a_purge_from_a_machine_whose_clock_is_ahead_is_refused`. It fails on `425f5d2b`.
