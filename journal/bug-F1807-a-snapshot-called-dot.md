# F1807. A snapshot can be called `.` or `..`

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** `snapshot create ..` succeeded, and `.snap` could never show it.

**Cause.** Only the name's characters were checked.

**Mend.** Those two are refused. One that exists can still be removed.

**Cost.** None.

**Test.** `no_snapshot_gets_a_name_that_snap_cannot_show`.
