# F3152. A failed read counts as a loss

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** In an outage of S3 of 35 s, `repair --backup --yes` deleted 300 files that the backup had, and exited with 0. A restore with `--accept-lost-contents` passed over 31 of 100 sound files, and named none. `--verify` called an outage damage. One failed read of the data pool made a restore into a new cluster skip its mark.

**Cause.** About twenty calls turned an error into "not there".

**Mend.** A read gives bytes, a lack, or an error, and an error ends the command's turn, so no later write is carried out. A 404 counts only with S3's own code. A restore says how many objects it has done without. See [682](682-only-proved-losses.md).

**Test.** The cases of F3152, which fail on 0.3.0. Three of them refuse each request in turn. `mount::interruptions` does that for the pools.

**Cost.** A file that gives EIO for good must be moved out of the folder before a restore or a repair can do without it.
