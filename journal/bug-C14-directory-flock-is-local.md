# C14. An `flock` on a directory does not exclude other mounts

State: partly mended

**How it showed.** Two mounts both held an exclusive `flock` on one directory. One mount granted two, after another node had moved a directory above it.

**Cause.** Linux passes a lock to a file system only if the file's operations have `flock` or `lock`. `fuse_dir_operations`, in `fs/fuse/dir.c`, has neither, so the kernel
keeps the lock on its own inode and sends no request.

**Mend.** None is possible between mounts with stock FUSE, since a mount hears nothing when such a lock is asked for, and so can neither delay nor refuse it. Lock a file in the directory instead.
Within one mount, an open directory that is found under a new parent keeps its kernel inode if `/proc/locks` shows an `flock` on it.

**Test.** The case `directory_lock_fails_on_its_own_mount`, and `directory_flock_is_local`, which is expected to fail.

**Cost.** The kernel must move its entry for such a directory. So the first path through its new place can fail with ESTALE, if a rename between directories is under way on that mount.

**What is left.** On one mount too, a job that had the directory open or was inside it before the move, and locks it only afterwards, does not exclude one that comes by the new path.
