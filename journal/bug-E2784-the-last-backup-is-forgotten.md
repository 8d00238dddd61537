# E2784. The warning of an old backup can fall silent

State: mended

**Found by.** A tester, which was a model: the first on real processes, and the second from the code. No release had them.

| How it showed | Cause | Mend |
|---|---|---|
| After a repair of the rank map, `status` knew of no backup, so nothing would have warned that they had stopped | The map's second copy was not written for a backup | It is |
| A backup that was made while all clocks were a year ahead would have been 0 s old for a year, and outdated all later ones | The age was held at zero, and only a new record was held to the monitor's clock | The age is the distance either way, and the next backup replaces a record from the future |

**Test.** The case of E2784, and `a_backup_that_a_wrong_clock_has_put_in_the_future_looks_old_and_outdates_no_other`.
