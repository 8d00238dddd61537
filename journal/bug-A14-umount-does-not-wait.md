# A14. `umount` returns before anything is safe

State: partly mended

**How it showed.** With a silent OSD, a job wrote and closed 100 files, `umount` succeeded, and the machines lost power. None of the files was kept.

**Cause.** The kernel ends an ordinary FUSE mount without telling its process, which synced only afterwards, and gave up after 60 s.

**Mend.** Root's writable mounts now have the type `fuseblk`, on an empty loop device that the kernel frees with the mount (`mount/src/attach.rs`). The kernel sends such a mount DESTROY and waits for the answer, which comes once all changes are safe, however long that takes.
`umount -f` does not wait, but cannot end a wait that has begun. The mount keeps its own mount namespace open, because otherwise, if it is killed as the last process there, the kernel waits for the dead process to answer.
The FUSE library passes DESTROY on only once no reader is inside a handler, where spare readers wait. So all go on duty when the mount leaves the table of mounts. Without that, `umount` hung.

**Still open.** A mount that an ordinary user makes, or root in a container with no loop devices, cannot have that type: `fusermount3` allows `blkdev` only to root. It warns in its log, and its process ends only when all is safe, so wait for that.
As with a disk, nothing waits while another namespace, such as a container's, still has a copy of the mount. The kernel ignores errors from DESTROY, so a change that an eviction has lost shows only in the mount's log and exit status. `sync -f` before `umount` reports it.

**Test.** `umount_and_syncfs_wait_for_a_rank_that_is_down` and `a_mount_that_is_the_last_in_its_namespace_can_be_killed`, in `mount/unmounts.rs`. `umount_without_a_loop_device_does_not_wait`, in `cases/`, is expected to fail.

**Cost.** `umount` waits while a rank that has the mount's changes is down, and so does the last `close` after a lazy one. The table of mounts shows the type `fuseblk.rankfs`, not `fuse.rankfs`. It needs Linux 5.8.

**Review.** Plain, lazy, forced, bound, moved and copied mounts all ended, after a busy caller, as did one with an open file or a waiting lock, one that got SIGTERM, and 24 at once. The loop device was freed each time that this was looked at, after SIGKILL too. With every daemon dead, `umount -c` of an idle mount took 3 s. Plain `umount` waits then, as it did before, since it asks for the root's attributes. The mend had brought [A34](bug-A34-mount-a-fails-the-second-time.md) and [A37](bug-A37-waiting-umount-cannot-be-killed.md).
