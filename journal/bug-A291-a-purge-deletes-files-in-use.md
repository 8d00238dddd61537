# A291. A purge by time of access deletes files that are in use

State: mended

**How it showed.** The mount table said `relatime`. `find -atime +30 -delete` removed a reference that had just been read.

**Found by.** A review against other file systems' bug reports, on real processes.

**Cause.** No read moved a time of access, and the options were accepted and ignored.

**Mend.** `relatime`, in the background, and `noatime`. See [journal 192](192-times-of-access.md).

**Test.** The cases of A291, in `cases/names/atimes.py`.

**Left.** The kernel keeps a symlink's target, so following it counts only the first time on each node. Files that were read before the upgrade still have their old times.
