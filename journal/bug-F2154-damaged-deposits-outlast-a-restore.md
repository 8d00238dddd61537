# F2154. Lost or damaged deposits outlast a restore

State: mended

**Found by** a tester (a model), on real processes. For a missing object, the mend of [E1800](bug-E1800-missing-deposits-pass-for-empty.md) brought it.

**How it showed.** A metadata pool had lost `deposits.1`, and was restored. `check` then failed, and checked no inode. Nothing was lost.

**Cause.** A restore erases the ranks' objects and the map. The deposits and their markers have other names.

**Mend.** It replaces each rank's deposits by empty ones that are closed to all earlier epochs. Deleting them would open them to a holder from before the restore. The lists of incidents stay, since a holder replaces a damaged one by itself.

**Cost.** One write for each rank that has ever had a deposit.

**Test.** `a_restore_replaces_deposits_that_are_lost`, which fails without the mend.
