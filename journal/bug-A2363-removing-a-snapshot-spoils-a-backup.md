# A2363. Removing a backup's snapshot spoils the backup

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** `snapshot remove backup-…` succeeded without a word, and a restore was later refused.

**Cause.** The rule was only a sentence of the help.

**Mend.** It needs `--yes`, and so does `restored`. Those names cannot be given by hand.

**Cost.** A script that removes all snapshots must give `--yes`.

**Test.** `a_backups_snapshot_is_removed_only_with_yes`.
