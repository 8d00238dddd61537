# A3109. A keeper that cannot fork leaves old pages

State: mended

**Found by.** A reviewer (a model) suspected it, and a tester showed it.

**How it showed.** A mount died while no process could start. After its lock had passed on, a job still read old bytes. Nothing was logged.

**Cause.** A failed fork gave no sweeper, and no sweepers counted as a finished sweep.

**Mend.** The keeper tries again for as long as it may live, also if a sweeper is killed or is short of memory, and logs it if time runs out. A keeper that dies at once is started again after a pause.

**Test.** `a_keeper_drops_the_pages_though_it_could_not_fork_at_first`, which fails on 0.3.0.

**What is left.** If no process can start for all of those 44 s, the pages stay, as when [the keeper is killed too](../docs/known-issues.md).
