# E570. Sixteen bad bytes cost every rank all since the last backup

State: mended

**How it showed.** A journal with damage before its end kept its rank down until a restore. A damaged table left files that could not be removed, and stopped backups.

**Cause.** Nothing could read around damage.

**Mend.** `rankfs repair` ([285](285-repair-by-salvage-and-mending.md)).

**Test.** `cases/repair/repairs.py`, `namespace/src/mend/tests.rs`, and the end of every run of the simulator.

**Cost.** That entry has it.
