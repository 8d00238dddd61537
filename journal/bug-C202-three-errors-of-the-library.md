# C202. Three errors of the C library differ from Linux's

State: mended

**How it showed.** In 280,000 random calls beside tmpfs: `rankfs_readlink` with no room gave 0 for EINVAL, `rankfs_getxattr` of a file that may not be read gave ENODATA for EACCES, and `rankfs_open` of `.` with `O_CREAT | O_EXCL` gave EISDIR for EEXIST.

**Found by.** A tester of the clients, on real processes.

**Cause.** On a mount the kernel makes these checks, and the library lacked them.

**Mend.** It makes them.

**Test.** The case `librarys_errors_differ_from_linuxs`, which fails without the mend.

**Cost.** `rankfs_getxattr` of a `user.` name reads the file's mode first, which is mostly cached.

**Review.** Someone who did not write it saw its case fail without it and pass with it. In 118,720 more random calls beside tmpfs these three differences were gone. Others remained, nearly all in which error a bad call gets, or in `rankfs_utimens` of a missing name when it is to change neither time.
