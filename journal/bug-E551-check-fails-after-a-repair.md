# E551. A repair ends well, and `check` still fails

State: mended

**How it showed.** In two ways.
1. A rank's ledger was removed soon after a backup, while the rank served. After `repair --yes`, `check` still found it missing.
2. `repair_can_be_killed_at_any_step` failed once on a busy machine. After its last repair, `check` said that both ranks had stopped and were being repaired.

**Cause.**
1. A snapshot shares its ledger with the latest checkpoint. The holder wrote a new checkpoint, and the snapshot kept the lost one.
2. Found by reading, and not staged again. A repair that finds the store and the stored map clean returned at once. If the one before was killed just after it had released its ranks, the monitors may still have those set aside.

**Mend.** The snapshot's ledger is made anew too, for which the rank pauses. And `--yes` on a running cluster waits for every rank to serve, even if it has found nothing.

**Test.** `cases/run PROGRAM E551` for the first. The second has only the case that showed it.

**Cost.** That pause.
