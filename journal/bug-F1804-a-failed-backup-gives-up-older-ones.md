# F1804. A backup with a lower `--keep` gives up older ones, and then fails

State: mended

**Found by** a tester (a model), on real processes.

**How it showed.** A table was missing. `backup --keep 1` failed for that, and had deleted two of the three backups and their snapshots.

**Cause.** It gave up the surplus first, so that a lower number would help on a full disk.

**Mend.** It does that only once the copy has failed for want of room, and the new snapshot has been verified in the store.

**Cost.** On a full disk that backup reads its rows once more.

**Test.** The cases of F1804.

**Review.** On a full disk, a tester's `backup --keep N` gave up the surplus and still failed in 6 of 14 tries, since that freed too little. The latest N stayed, and their snapshots matched the list. That is what was asked for, and the guide now says so.
