# E1224. Emptied deposits lose a file, and the report says that nothing is lost

State: mended

**Found by** a tester (a model), with `tools/repair-empties-deposits-and-reports-no-loss.py`.

**How it showed.** A job had copied a file, removed the original and synced. Its node and the servers died, and the deposits were damaged. After the repair both files were gone, and `lost` and `gaps` were empty.

**Cause.** The repair assumed that the deposits' clients were alive.

**Mend.** Emptied deposits are a gap in the report.

**Test.** `lost_deposits_are_reported_flipped`, and the same for each other way of damage.

**Cost.** None: it adds no request, wait or stored byte.
