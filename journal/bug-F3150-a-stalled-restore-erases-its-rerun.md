# F3150. A stalled restore wakes, and erases what its rerun has made

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** On Ceph a restore was paused, or cut off, as it began to erase. It was run again, the cluster started, and a job synced a file. The first one then deleted the label, the map and every rank's objects.

**Cause.** It deleted by name, and looked for a later restore only at its end. An undoing and a repair did the same.

**Mend.** Each takes a turn on the pool's label, and deletes only a version that it saw while it had the turn. A repair replaces an object in one step. See [680](680-fencing-the-commands-that-delete.md).

**Test.** The case of F3150, on RADOS, which fails on 0.3.0. The tests in `mount::interruptions` hold each operation in turn.

**Cost.** Two more reads for each deletion in the metadata pool, and one for each object that is written. The label of a pool under restore has further words, which a daemon of 0.3.0 refuses.
