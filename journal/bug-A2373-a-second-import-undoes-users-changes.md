# A2373. A second import undoes users' changes

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** It undid their `chmod` and `chown`, and brought back what they had removed or renamed.

**Cause.** A run compared two sides, which cannot show which has changed.

**Mend.** Each directory has a record of what has arrived: [journal 474](474-a-second-import.md).

**Test.** `cases/tools/second_imports.py`.
