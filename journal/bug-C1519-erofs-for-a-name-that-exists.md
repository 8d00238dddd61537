# C1519. Under a read-only credential, the library gives EROFS for a name that exists

State: mended

**How it showed.** `rankfs_open` with `O_RDONLY | O_CREAT` could not open a lock file, and `rankfs_mkdir` gave EROFS for EEXIST.

**Found by.** A tester, which is a model, on real processes.

**Cause.** The library makes first, and looks only after EEXIST. A mount's kernel looks first.

**Mend.** After EROFS it looks too.

**Test.** The case of C1519, which failed on `938540b6`.

**Cost.** None.
