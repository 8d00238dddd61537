# C1341. A second import makes a bound file give ESTALE

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** A container had a file bound, and could no longer open it once the import had replaced it.

**Cause.** The mend of [A1307](bug-A1307-an-import-replaces-an-open-file.md) brought it. It shut the old file to everybody, as a purge does.

**Mend.** The old file can still be read. Only an opening for writing is refused, since what it wrote would be lost.

**Test.** `a_bound_file_that_an_import_has_replaced_can_be_read_and_not_written`.

**Cost.** None that was measured. A replaced file takes no writes.
