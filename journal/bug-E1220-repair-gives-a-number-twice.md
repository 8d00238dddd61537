# E1220. A repair gives inode numbers twice

State: mended

**Found by** a tester (a model), with `tools/repair-after-a-restore-reuses-an-inode-number.py` and `tools/two-repairs-of-a-ledger-reuse-inode-numbers.py`.

**How it showed.** A repair between `restore` and the first start gave lost+found the number of an earlier directory. And after a second lost ledger, a new file got the number of one that had been made and removed since the first.

**Cause.** Only a holder began a new generation. And both repairs jumped equally far from the same rows.

**Mend.** A repair begins the generation as a holder would. It keeps a copy of each ledger that it recovers, and the next one jumps from the highest counters in those, in the snapshots' ledgers and in the rows.

**Test.** `a_repair_straight_after_a_restore_begins_the_new_generation`, and `a_ledger_that_is_lost_twice_gives_no_number_twice`.

**Cost.** One small object, `rank.N.recovered.…`, stays for each such repair.
