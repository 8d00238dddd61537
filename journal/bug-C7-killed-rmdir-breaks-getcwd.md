# C7. A stranger's killed `rmdir` breaks `getcwd` for root

State: mended

**How it showed.** A user with no right to it called `rmdir` on root's working directory, and was killed while the holder was slow.

**Cause.** The mount let killed callers go with EINTR, at which `fuse_rmdir`, `fuse_unlink` and `fuse_rename_common` drop the name, and whatever is mounted below it.

**Mend.** Those three requests get EIO, which the killed caller never sees. If the change does happen, the name's next look-up tells the kernel.

**Test.** The case `strangers_killed_rmdir_breaks_getcwd`.

**Cost.** None.
