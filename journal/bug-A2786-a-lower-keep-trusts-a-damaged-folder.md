# A2786. A lower `--keep` trusts a damaged folder

State: mended

**Found by.** A tester, which was a model, by damaging each file of a folder in turn. No release had it.

**How it showed.** With a flipped byte in a table's copy, `backup --keep 1` gave up all older backups, and met the damage in its sweep. It then said that the new backup was whole, which it was not, and exited with 0.

**Cause.** A new number brought a sweep, but no full pass.

**Mend.** It brings a full pass, which copies a damaged table or a missing block again. That also leaves one rule for when a folder is swept.

**Test.** The case of A2786.
