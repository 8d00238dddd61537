# F3163. A refused restore leaks what it has put back

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** The old file system was started again, and nothing freed the blocks of files that had been deleted since the backup.

**Cause.** Only a finished restore lists leftovers.

**Mend.** Before its first block it leaves the note by which the next backup looks for orphans. Before each pack it leaves that pack's marker, by which a holder deletes a stray one.

**Test.** The case of F3163, which fails on 0.3.0. It has only blocks.
