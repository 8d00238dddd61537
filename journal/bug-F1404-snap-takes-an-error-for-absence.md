# F1404. `.snap` says that snapshots do not exist when no monitor answers

State: mended

**Found by.** A model that tested the release, with `record/snap-is-gone-after-monitors-move.py` and `record/snap-is-empty-without-monitors.py`.

**How it showed.** After all monitors had moved, or while a node heard none, a read under `.snap` waited 30 s and gave ENOENT. The mount's other calls worked.

**Cause.** A snapshot's client began with the configured monitors and no rank map. And any error counted as a snapshot that lacks the path.

**Mend.** That client starts from the mount's own rank map and list of monitors, and waits for no monitor. A snapshot is left out only if it lacks the path, refuses the caller, or has been removed. One that cannot be asked is listed, and gives its error to whoever enters it.

**Test.** The case `snap_is_read_while_no_monitor_answers`, which fails without the mend.

**Cost.** None.
