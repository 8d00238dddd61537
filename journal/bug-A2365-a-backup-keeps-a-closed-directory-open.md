# A2365. A backup keeps a closed directory open

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** At a site that took only backups, a stranger read under `.snap/backup-…` what its owner had since closed.

**Cause.** A backup's snapshot was shown like any other.

**Mend.** Only a caller who may read every file sees those there.

**Cost.** Users cannot get their own files back from a backup. A schedule of snapshots is for that.

**Test.** `only_root_sees_backups_under_snap`.
