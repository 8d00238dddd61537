# A1808. The backup after a repair frees the live blocks of a rank that has come and gone

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** That backup was paused after its snapshot, while a rank was added, used and drained. It then had all of that rank's blocks deleted, and synced files gave EIO.

**Cause.** The mend of [E1228](bug-E1228-a-repair-leaks-the-blocks-of-lost-rows.md) brought it. A retired rank with no part in the snapshot was taken to have retired before it, by a map that was read afterwards.

**Mend.** The search goes by a map from before the snapshot.

**Cost.** None.

**Test.** `a_slow_backup_frees_no_block_of_a_rank_that_has_come_and_gone_since_its_snapshot`.
