# E1219. A repair of rank 0's ledger renames snapshots and lifts limits, and reports no loss

State: mended

**Found by** a tester (a model), with `recovery/repair-renames-every-snapshot.py` and `tools/repair-of-a-ledger-lifts-all-limits.py`.

**How it showed.** With one rank, every snapshot became `recovered-N`. With any number, all limits on rates were lifted. The report had no loss.

**Cause.** Only other ranks' copies of the list of snapshots were used, and the report had no place for what is no path.

**Mend.** Names and times also come from the snapshots' own ledgers and from the backups' indexes, and `restored` is known by its id. So only the newest snapshot can lose its name. Limits come from another rank's copy. `lost_settings` has the rest: such a name, each tree's quotas, the schedules, and the limits if there was no copy. Those are not taken from an older ledger, since a schedule that had been ended would delete snapshots.

**Test.** `a_lost_ledger_keeps_the_names_that_are_known_and_reports_the_rest`, and `all_is_kept_or_told_of_the_first_ledger_stopped`.

**Cost.** A repair of that ledger also reads the snapshots' ledgers and the backups' indexes. Not timed.
