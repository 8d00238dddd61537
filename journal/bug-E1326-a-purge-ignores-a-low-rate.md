# E1326. A purge ignores a rate under 5

State: mended

**Found by.** A tester, which was a model, on real processes: `tools/purge-ignores-a-low-rate.py`.

**How it showed.** `--rate 2` removed 20 names in 0.2 s.

**Cause.** A rank spaces only the steps within a batch, and such a batch has one.

**Mend.** The command spaces the batches.

**Test.** `a_purge_keeps_to_a_low_rate`.

**Cost.** A purge with a low rate takes as long as it was told to.
