# F1207. Once a restored cluster's pools have moved, a second can be restored onto its data pool

State: mended

**Found by** a tester (a model).

**How it showed.** A backup from after the move was restored into a second metadata pool, with no refusal. That one then deleted the original's blocks: [F13](bug-F13-trial-restore-shares-the-data-pool.md) again.

**Cause.** The last restore's record of the pools' names counted in place of the backup's, however old it was.

**Mend.** Both are checked. If both are older than the move, nothing tells the moved pool from a copy of it, so the guide says to back up after renaming a pool.

**Test.** `a_data_pool_that_has_moved_since_a_restore_takes_no_second_file_system`.
