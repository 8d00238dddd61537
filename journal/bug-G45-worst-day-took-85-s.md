# G45. On an overloaded machine, the worst day took 85 s and cost a healthy server its rank

State: open

**How it showed.** `rankfs bench worst-day --store rados --seed 901`, at `5711b2c`, stalled for 84.5 s, where the promise is 60. The replay alone took 61.8 s, and one healthy server was deposed, apparently just after it had become active. No answer was wrong, and no live client was evicted.
The machine had 32 cores and a load of 130 to 150, since the whole test suite and other checks ran beside it.

**Found by.** The benchmarks of the last mends.

**Cause.** Not traced: the run's logs were not kept. Starved OSDs or a starved successor would fit, and `long-journal` once took 28 s at a load near 100.
But the same scenario without witnesses took 15.9 s at a load near 100, so a defect that needs witnesses is not ruled out.

**Mend.** None. To get logs, the run was made once more with `--keep`. That one took 13.0 s, at a load near 50, and deposed nobody. Two runs at a tenth of the size took 2.8 s each, at a load near 120. None of that undoes the first.

**Test.** There is none that shows it: it was seen once, and a run takes 20 minutes. Repeat that command with `--keep` beside other work.
