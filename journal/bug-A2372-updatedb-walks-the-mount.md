# A2372. Every node's `updatedb` walks the mount

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Debian's plocate indexed all 50 files of a mount.

**Cause.** Its `PRUNEFS` lists network file systems by type, and cannot know this one.

**Mend.** Both packages add the two types, also when plocate is installed later.

**Test.** `the_packages_keep_updatedb_out`. By hand on Debian 13, with the package's scripts, plocate then indexed none of the 50, whichever was installed first. The RPM's trigger was not run.
