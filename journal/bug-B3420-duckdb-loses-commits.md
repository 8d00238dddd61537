# B3420. DuckDB loses commits if several nodes open one database in turn

State: open

**Found by** a tester, which is a model.

**How it showed.** DuckDB 2.0.1 lost commits when jobs on several nodes each opened one database, wrote and closed it.

**Cause.** It reads the database's header before it takes its lock, and goes on with that. That is a race on any file system ([600](600-what-stays-open-and-why.md)), and slower calls widen it.

**A mend to try.** None is known in rankfs, which cannot tell that a read should have waited for a later lock. Nothing was tried. `flock` around each use closes the race.

**Test.** None. DuckDB is not among the packages that the tests install, and an imitation of it would fail on a local disk too.
