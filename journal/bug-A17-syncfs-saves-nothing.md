# A17. `sync` and `syncfs` succeed and save nothing

State: partly mended

**How it showed.** A job wrote 100,000 bytes, `syncfs` returned 0, and the node died. The file was empty.

**Cause.** Up to Linux 7.3 at least, the kernel sends SYNCFS to no ordinary FUSE mount.

**Mend.** Root's writable mounts now have the type `fuseblk`, which does get it: see [A14](bug-A14-umount-does-not-wait.md). That was tried only on Linux 7.3, and kernels before 6.18 may not send it.
`sync` cannot return an error, so a loss that it meets stays on record for the next `syncfs` or `fsync`.

**Still open.** On older kernels, and on mounts that cannot have a loop device, both calls still save nothing. There, call `fsync` on each file, or `sync FILE`.

**Test.** `umount_and_syncfs_wait_for_a_rank_that_is_down`, in `mount/unmounts.rs`. `syncfs_without_a_loop_device_saves_nothing`, in `cases/`, is expected to fail.

**Cost.** A plain `sync` on the machine now waits while a rank that has the mount's changes is down, as it does for NFS.

**Review.** The original case passes. With every daemon dead, `syncfs` of an idle mount does not wait.
