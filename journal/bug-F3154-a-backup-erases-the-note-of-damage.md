# F3154. A backup erases the note of damage without mending it

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A `--verify` in S3 ended while the daily backup ran. That deleted the note, and no later one copied the rotten block again. A backup with `--exclude` used the note up in the same way.

**Cause.** A backup deleted whatever note was there at its end, and later ones trusted every file of the right length.

**Mend.** A backup renames the note before it acts on it. The blocks of a file that was left out are read when it is taken in. In a folder that has ever had damage, all are read after a restore or a repair.

**Test.** The cases of F3154, which fail on 0.3.0.
