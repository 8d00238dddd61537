# A21. The newest eviction can be the first that a rank forgets

State: mended

**How it showed.** With 65,536 tombstones of short-lived programs, an old mount's tombstone was dropped as it was made. The mount could not learn what it had lost.

**Cause.** Tombstones were dropped by their sessions' numbers, which is the order of joining.

**Mend.** The ledger keeps the order of their making, and drops the oldest.

**Test.** `the_latest_eviction_is_remembered_however_old_its_session` in `rank/src/ledger`.

**Cost.** A number for each tombstone in every checkpoint. The stored format is now version 10.
