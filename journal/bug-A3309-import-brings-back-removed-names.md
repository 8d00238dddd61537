# A3309. An import brings back removed names after a run at which the source lacked them

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A file system in the source was not mounted for one run. The next brought back what users had removed.

**Cause.** A run forgot each name that it did not meet.

**Mend.** A record keeps every name that has ever arrived.

**Test.** `a_removed_name_stays_away_after_a_run_at_which_the_source_lacked_it`. It fails on `425f5d2b`.

**Cost.** 24 bytes for each name that has left the source.
