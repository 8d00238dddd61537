# C14. An `flock` on a directory does not exclude other mounts

State: open

**How it showed.** Two mounts both held an exclusive `flock` on one directory. One mount granted two, after another node had moved a directory above it.

**Cause.** Linux passes a lock to a file system only if the file's operations have `flock` or `lock`. `fuse_dir_operations`, in `fs/fuse/dir.c`, has neither, so the kernel
keeps the lock on its own inode and sends no request.

**Mend.** None is possible between mounts with stock FUSE, since a mount hears nothing when such a lock is asked for, and so can neither delay nor refuse it. Lock a file in the directory instead.
Within one mount it would take keeping one kernel inode for a directory through a move. That was not tried.

**Test.** The cases `directory_flock_is_local` and `directory_lock_fails_on_its_own_mount`, which are expected to fail.

**Cost.** None.
