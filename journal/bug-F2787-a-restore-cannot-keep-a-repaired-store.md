# F2787. A restore cannot keep a store that a repair has passed

State: mended

**Found by.** Random histories of backups, damage, repairs and restores, which a model wrote.

**How it showed.** A restore refused to go on without `--yes`, which gives up its undoing, because it could not read a table's second copy of its keys. `check` and `repair` had found nothing wrong.

**Cause.** It copied every object, even those that a rank does without.

**Mend.** It passes over those if they are damaged.

The same histories made a repair fail with "no such object". A running rank had freed a block that the repair was about to store anew. It now passes over that too, which has no test of its own.

**Test.** The case of F2787.
