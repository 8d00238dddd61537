# E260. No store survives an upgrade

State: mended

**How it showed.** A later build refused the rank map, the manifests and the backups of an earlier one.

**Cause.** Each format had one readable version, and nothing noticed when a stored type changed.

**Mend.** See [181](181-upgrades-convert-nothing.md).

**Test.** The cases of `cases/upgrades/upgrades.py`, and the test `stored_formats`.

**Cost.** A stored struct can no longer simply gain a field.
