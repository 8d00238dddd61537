# A2373. A second import undoes users' changes

State: mended, but for what a killed run had not noted

**Found by.** A tester, which was a model, on real processes.

**How it showed.** It undid their `chmod` and `chown`, and brought back what they had removed or renamed.

**Cause.** A run compared two sides, which cannot show which has changed.

**Mend.** Each directory has a record of what has arrived: [journal 474](474-a-second-import.md).

**Test.** `cases/tools/second_imports.py`.

**What is left.** A name that a killed run had brought, and a user has removed, looks just like one that never arrived. It is brought again, since the other guess would lose a file once the source is deleted. `a_second_import_brings_back_nothing_that_a_killed_one_had_brought` is expected to fail.

| Weighed | Why not |
|---|---|
| Write the record every few seconds | It only shortens the time, and each write is of the whole directory's record |
| Keep a directory closed until its record is written | The top would be closed until the end, and a second run adds to directories that are in use |
| Note each name before its file leaves the staging directory, so that the staged file shows whether it has arrived | That would be whole, for new runs. It needs a new stored record and one more request for each batch, and directories are not staged. Not built |
