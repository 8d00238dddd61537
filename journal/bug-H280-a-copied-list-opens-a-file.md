# H280. A file that a list shares with one user arrives open to its group

State: mended

**How it showed.** A file of mode 600 with `user:X:rw` was copied in by `cp -a`, `mv`, `tar --acls`, `rsync -A` or Python. It arrived with mode 660 and no list, and its whole group could read and write it. A user whom a list had shut out got in too.

**Found by.** A trial of a site's everyday work, and a check of public bug reports.

**Cause.** rankfs had no access control lists. A mode's group bits show the mask of a list, so a copy that drops the list gives those rights to the group.

**Mend.** Lists are kept and enforced, default ones too ([186](186-where-an-access-list-lives.md)). A tool that is not asked to copy them, such as plain `rsync -a`, still widens the copy, as it does on ext4. Files that arrived before keep their wide mode.

**Test.** `cases/rights/acls.py`, the differential test, the simulator's `--jobs acls`, and the unit tests of `proto/src/acl.rs`.

**Cost.** A third trip for each step of a path that is not the caller's own ([187](187-the-kernels-third-trip.md)).
