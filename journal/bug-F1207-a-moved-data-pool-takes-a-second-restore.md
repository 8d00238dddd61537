# F1207. Once a restored cluster's pools have moved, a second can be restored onto its data pool

State: mended

**Found by** a tester (a model).

**How it showed.** A backup from after the move was restored into a second metadata pool, with no refusal. That one then deleted the original's blocks: [F13](bug-F13-trial-restore-shares-the-data-pool.md) again.

**Cause.** The last restore's record of the pools' names counted in place of the backup's, however old it was.

**Mend.** Both are checked. Both may be older than the move, so a backup also leaves the object `home` in the data pool, in which each server notes the pools' present names as it starts. A pool that was renamed and has had no server since has the same bytes as a copy of it, and nothing can tell them apart.

**Cost.** One read of the data pool at a server's start, which nothing waits for.

**Test.** The two cases of F1207.
