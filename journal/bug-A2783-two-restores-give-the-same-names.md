# A2783. Two restores onto empty pools give the same names

State: mended

**Found by.** A tester, which was a model, from a comment in the code and then on real processes. No release had it.

**How it showed.** Both pools were lost and restored from folder A. The cluster was backed up to folder B, lost its pools again, and was restored from A again.
- `repair --backup B` put the first life's pack in the place of the second's. Five files then read **another file's bytes**, and `check` found nothing.
- A restore from B overwrote the second life's blocks and packs, so that its undoing gave wrong bytes and EIO.

**Cause.** Only the pools, and the folder that is restored from, remembered the generations. So both restores began the first, and gave the same inode numbers and object names. A pack's entry is tied only to its pack's name, its place and its row's key.

| Option | Why not, or why |
|---|---|
| Note the generation in the backup's folder | A restore only reads that, and it may be a read-only copy |
| Begin at a random epoch | Packs would differ, and block ids would still come twice. It was added later all the same |
| Compare a random number in each backup with the cluster's | It is a new stored field, and it tells nothing after a third restore |
| **Note it in the cluster's folder** | Chosen. A restore into the same cluster needs that folder anyway, and another cluster's backups are refused by their id |

**Mend.** The file `last-restore`. That left the case in which the file is lost together with both pools.

So a restore now also begins its ranks at one of 131,072 epochs of its generation, at random, and tables and packs have other names in each life. Block ids still come twice, but a block's digest keeps it from passing for another. A restore that
is to keep the present file system refuses to overwrite a block that is whole by its own index. Two lives that 0.3.0 began can still be confused, and two new ones if they draw the same start.

**Test.** The cases of A2783. Two remove that file, and fail on 0.3.0. The three tests `no_generation_comes_twice_…` now remove that file, so that each still rests on the one record that it is about.
