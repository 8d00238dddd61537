# A backup is a snapshot's tables, and a restore begins a generation

**Problem.** `status` advised restoring from a backup, and none could be made. The metadata must be copied out of its pool while the cluster serves, and come back with the files' contents after that pool is destroyed.
Only the last option of each list was built. [146](146-what-snapshots-cost.md) has the times.

## What is copied
1. *The rows, through the ranks,* as `check` reads them. It would be independent of the stored format, but it loads the holders, is never incremental, and a restore would have to build tables and packs again.
2. **The objects of a [snapshot](145-snapshots.md), straight from the pool.** That is a checkpoint of every rank at one instant with no transaction in doubt, so there is no journal to copy. Tables never change, so the next backup copies only new ones.
   Every table is still read each time, to verify it and to count what it points to in each pack.

The design did not say what keeps the contents. Metadata alone is worth little if the first `rm` after the backup deletes its blocks. So the snapshot stays, one for each folder, and it stays after a restore too.

## Numbers that were used after the backup
Blocks and packs that were written after the backup are still in the data pool. If their names were issued again, an upload would find its object there already and take that for its own.
The design said to move the counters past any that were used, but the only record of those was in the pool that is lost.
1. *List the data pool.* It may have billions of objects, and says nothing of inode numbers or epochs.
2. *Add a margin for the time since the backup.* That trusts wall clocks, and needs a highest rate.
3. *Either of those, written into each ledger by the restore.* It misses a rank that was added after the backup. That one is gone after the restore, and the next `rank add` would start it from zero again.
4. **A generation,** in the top six bits of each counter. A restore claims the next by creating an object in the data pool, so restoring one backup twice gives two. It goes into the epochs, and a new rank's first epoch has it too.
   A holder that finds a ledger of an older generation journals one edit. So the restore does not decode a ledger at all, and restored and new ranks take the same path.

The test restores one backup twice, and adds the same rank each time.

## Leaks, rather than losses
An administrator may restore the wrong backup first. So a restore deletes nothing from the data pool, and the ranks do not collect the ids that sessions had reserved, which a later backup may use.
The price is that all that was written after the backup stays there. A sweep that lists the pool could delete every block and pack of an older generation that no table names. It is not built.

## Left as it is
- The simulator does not restore. The edit for a new generation runs only in tests of real processes.
- A restore trusts that no monitor answers at its address. It cannot see a server that is still running.
- Nothing tells a restore that the backup's snapshot was removed. `check` then finds missing packs, but not missing blocks.
