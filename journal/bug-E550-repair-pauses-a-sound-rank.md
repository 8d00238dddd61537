# E550. Repair pauses a rank of a sound cluster

State: mended

**How it showed.** While six jobs renamed files and directories between two ranks, 18 of 218 runs of `rankfs repair --yes` paused a rank. Nothing was damaged, and none reported a loss.

**Cause.** Ranks are read at different moments, and two readings that agreed were believed. A few rows that keep moving look wrong in both by chance.

**Mend.** Where no object is damaged, thirteen readings in a row must agree. That makes a needless pause very unlikely, but not impossible.

**Test.** `cases/run PROGRAM E550`, by hand, since it is a race. It saw 3 of 200 runs go wrong before, and none after.

**Cost.** If rows really disagree though every object is whole, the metadata is read eleven more times.
