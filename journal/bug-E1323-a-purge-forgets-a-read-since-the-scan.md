# E1323. A purge forgets that a file was read since its scan

State: mended

**Found by.** A tester, which was a model, on real processes: `site/purge-forgets-a-read-since-the-scan.py`.

**How it showed.** A file was read during a purge, and went once its reader had unmounted, or had opened 40,000 others.

**Cause.** Only the client remembered such a use.

**Mend.** A rank journals when a client last left that had used files, and a client says if its memory does not reach back to the scan. Every file is then spared whose times would not show a use. See [journal 370](370-what-a-purge-can-prove.md).

**Cost.** On a cluster whose clients come and go, no purge removes a file that was read or written within the last day.

**Test.** The case of E1323, and `a_file_stays_whose_user_can_no_longer_say_so` with the breach `ExpiryWithoutWitnesses`.
