# F3155. A deletion that lands late in S3 breaks a backup

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A gateway was paused with a DELETE of a table that a killed backup had left. The next backup copied that table again, gave up the old backup and passed `--verify`. The gateway woke, and the only backup had lost the table.

**Cause.** A request with no answer was forgotten, and its signature was good for an hour. The same held for an index, and for a backup whose lock somebody had deleted.

**Mend.** Leftovers are deleted only after the new backup is whole, or for want of room. Deletions and indexes are signed for a lease of 20 s, which the next backup waits out. See [681](681-late-requests-in-s3.md).

**Test.** The cases of F3155. Three fail on 0.3.0. The fourth refuses each request in turn, and passes there too.

**Cost.** A backup waits for 24 s after a killed one, after one of 0.3.0, and after a deletion that had no answer.
