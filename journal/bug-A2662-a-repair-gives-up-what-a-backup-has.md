# A2662. A repair gives up what a backup has

State: mended

**Found by.** A tester, which was a model, on real processes. No release had it.

**How it showed.** `rankfs repair --backup` moved a file to `lost+found` and made holes in it, though the backup had its lost block.

**Cause.** It looked in backups only for tables and ledgers.

**Mend.** Once two readings agree that a block or a pack is lost, it looks for a whole copy, and plans again without those that have one. Looking at the first reading would have put back blocks that had only just been freed.

**Test.** The case of A2662.
