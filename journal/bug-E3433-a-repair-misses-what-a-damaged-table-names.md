# E3433. A repair misses what a damaged table names

State: open

**Found by** a tester, which is a model ([608](608-a-second-attack-on-backups.md)).

**How it showed.** Once, `check` found a snapshot's lost pack after a repair that had reported nothing. It did not recur.

**Cause.** Probably the search of snapshots passes over a damaged table, which the same repair then puts back. What that table names is then never looked at. The guide says to repair again.

**A mend to try.** Search again after any table has been put back, until a search finds nothing new. None has been built.

**Test.** None. It was seen once, and has not been staged.
