# E1333. A recount that is cut short lifts the quota

State: mended

**Found by.** A tester, which was a model, on real processes: `site/a-refused-recount-lifts-the-quota.py`.

**How it showed.** `quota recount` failed on a full store, and a quota of 4 MiB then took 20.

**Cause.** Rank 0 ended the tree's old id before its top had the new one.

**Mend.** Both ids have the limits until the top is known to have the new one. Setting or removing a quota acts on both.

**Test.** `a_limit_binds_after_a_recount_that_was_cut_short`, with the breach `HastyRecount`, which is the old behaviour.

**Cost.** A second entry of limits while a recount lasts.
