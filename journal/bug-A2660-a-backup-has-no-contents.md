# A2660. A backup has no contents

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** A backup saved 6 MiB for 1.5 GiB of files. After Ceph had been destroyed, `restore` refused.

**Cause.** Only a snapshot in the same pools kept the contents.

**Mend.** They are copied: [journal 556](556-backups-with-contents.md).

**Test.** The cases of A2660.
