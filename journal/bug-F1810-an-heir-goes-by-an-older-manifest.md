# F1810. An heir goes by an older copy of a retired rank's manifest

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** An older copy was put in that manifest's place. Reads of later snapshots hung, even after a repair. Once a few old snapshots had been removed, `check` and `repair` called all clean, and the mend of [F1802](bug-F1802-a-retired-ranks-journal-stays.md) deleted the later snapshots' tables.

**Cause.** The heir did not compare the manifest with its spare, and raised its version at each removal.

**Mend.** It takes the newer of the two, as a repair does, and never stores an older copy again.

**Cost.** The heir lists the metadata pool each time that it reads or changes an estate.

**Test.** `an_heir_does_not_go_by_an_older_copy_of_a_retired_ranks_manifest`.
