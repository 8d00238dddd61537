# E1324. An interrupted purge goes on removing files

State: mended

**Found by.** A tester, which was a model, on real processes: `site/interrupted-purge-removes-files-unlisted.py`.

**How it showed.** After Ctrl-C it said "0 removed". The dead node that it had waited for was evicted, and 200 files went.

**Cause.** The command left its batch with the rank, which kept it for 8 s.

**Mend.** The command withdraws the batch, and waits for each name's fate. A batch that is given up still says what it has removed, and what an earlier holder has.

**Test.** The case of E1324, and `an_interrupted_batch_has_removed_just_what_it_reports` with the breach `UnwithdrawnExpiry`.

**Cost.** An interrupted purge ends only once its ranks have answered.
