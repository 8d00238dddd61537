# A2372. Every node's `updatedb` walks the mount

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** Debian's plocate indexed all 50 files of a mount.

**Cause.** Its `PRUNEFS` lists network file systems by type, and cannot know this one.

**Mend.** Both packages add the two types, also when plocate is installed later.

**Test.** `the_packages_keep_updatedb_out`.
