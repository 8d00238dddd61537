# F1802. A retired rank's journal, and what it dropped last, stay for ever

State: mended

**Found by** a tester (a model), as a lead.

**How it showed.** The last segment of a drained rank stayed in the metadata pool, with small files' contents in it. So did the packs and tables of a snapshot that it had removed just before it stopped.

**Cause.** Only a rank's holder deletes its garbage, and a retired rank has none.

**Mend.** The heir deletes those with its first search for stray packs, going by the retired rank's manifest. If that is damaged or an older copy, it deletes nothing.

**Review.** `journal verify` then failed for the deleted journal, as an upgrade's case showed. It now passes over retired ranks.

**Cost.** One more listing of the metadata pool for each drain.

**Test.** `a_retired_ranks_journal_goes_and_its_part_of_a_snapshot_stays`, and `an_heir_deletes_the_journal_and_the_removed_snapshot_of_a_rank_that_has_retired`.
