# F2152. After a restore and a repair, blocks go that `restored` must keep for a later backup

State: mended

**Found by** a tester (a model), on real processes. The mend of [E1228](bug-E1228-a-repair-leaks-the-blocks-of-lost-rows.md) brought it.

**How it showed.** A rank was added between two backups, and the older was restored. Then a snapshot was taken, the rank was added again, and a repair lost a ledger. Once the next backup's snapshot had gone, the second backup could not be restored: its files on that rank had lost their blocks for good.

**Cause.** The search for orphans rightly found that no row named those blocks, and left them to the collector. That asked only the newest snapshot, taking it to have the most ids. This one was from before the rank came back, so it had none of that rank's. `restored` has every rank's, but was not asked.

**Mend.** The collector keeps whatever `restored` may have, whichever snapshots follow it (`rank/src/collector.rs`). Within one generation ranks never leave the map, so the newest of the others still speaks for the rest.

**Cost.** None: the promise was to keep those blocks.

**Test.** `restored_keeps_the_blocks_of_a_rank_that_the_restore_has_undone`, which fails without the mend.
