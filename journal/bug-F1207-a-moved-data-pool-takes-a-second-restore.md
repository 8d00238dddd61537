# F1207. Once a restored cluster's pools have moved, a second can be restored onto its data pool

State: mended

**Found by** a tester (a model).

**How it showed.** A backup from after the move was restored into a second metadata pool, with no refusal. That one then deleted the original's blocks: [F13](bug-F13-trial-restore-shares-the-data-pool.md) again.

**Cause.** The last restore's record of the pools' names counted in place of the backup's, however old it was.

**Mend.** Both are checked. Both may be older than the move, so a backup also leaves the object `home` in the data pool, in which each server notes the pools' present names as it starts. A tester showed that the first release's backups leave none, so a server also makes it if there is any snapshot. A pool that was renamed and has had no server since has the same bytes as a copy of it, and nothing can tell them apart.

**Cost.** At a server's start, reads of that object, and a listing of the metadata pool while there is none. Nothing waits for those.

**Test.** The cases of F1207.
