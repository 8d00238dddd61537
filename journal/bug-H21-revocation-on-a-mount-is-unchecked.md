# H21. Nothing checks a revocation on a mount

State: mended

**How it showed.** Only the library's side of that promise had a test.

**Cause.** None: the mount keeps the promise. Its calls give EACCES or EIO, also on files that are open, none of its changes lands, and its locks become free.

**Mend.** The case.

**Test.** The case `a_revoked_mount_can_do_nothing_more`. That a revocation outlasts a restore is [F10](bug-F10-restore-undoes-revocations.md), and that it outlasts an older rank map is [E19](bug-E19-older-rank-map-passes-for-the-latest.md).

**Cost.** None.

**Review.** The case passed, and a call that hangs would fail it. It maps no file, so what a revocation does to mappings is still unchecked.
