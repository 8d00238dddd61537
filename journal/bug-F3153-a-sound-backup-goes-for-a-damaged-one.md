# F3153. A sound backup is given up for a damaged one

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** On a full disk, `backup --keep 1` deleted two whole backups, and kept one that `--verify` had just called damaged. While mending that, the same showed with no full disk: with `--keep 2`, two later backups shared a rotten block.

**Cause.** Nothing read the backup that was to stay.

**Mend.** Before a backup goes, all that the next one has beyond it is read from the folder. See [682](682-only-proved-losses.md).

**Test.** The cases of F3153, which fail on 0.3.0.

**Cost.** Each day's changes are read once more from the destination, when the backup before them is given up.
