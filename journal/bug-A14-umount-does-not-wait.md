# A14. `umount` returns before anything is safe

State: mended

**How it showed.** With a silent OSD, a job wrote and closed 100 files, `umount` succeeded, and the machines lost power. None of the files was kept.

**Cause.** The kernel ends an ordinary FUSE mount without telling its process, which synced only afterwards, and gave up after 60 s.

**Mend.** Root's writable mounts now have the type `fuseblk`, on an empty loop device that the kernel frees with the mount (`mount/src/attach.rs`). The kernel sends such a mount DESTROY and waits for the answer, which comes once all changes are safe, however long that takes.
`umount -f` does not wait, but cannot end a wait that has begun. The mount keeps its own mount namespace open, because otherwise, if it is killed as the last process there, the kernel waits for the dead process to answer.
The FUSE library passes DESTROY on only once no reader is inside a handler, where spare readers wait. So all go on duty when the mount leaves the table of mounts. Without that, `umount` hung.
A mount that an ordinary user makes, or root in a container with no loop devices, cannot have that type: `fusermount3` allows `blkdev` only to root. It is never told, so it keeps nothing unsafe: it works as with `-o sync`, and the write-back of a mapped page waits too. `-o async` turns that off, and accepts the risk.
As with a disk, nothing waits while another namespace, such as a container's, still has a copy of the mount. And as with a disk, `umount` gives no error for what was lost before it: `sync -f` does.

**Test.** `umount_and_syncfs_wait_for_a_rank_that_is_down` and `a_mount_that_is_the_last_in_its_namespace_can_be_killed`, in `mount/unmounts.rs`, and the cases `umount_without_a_loop_device_does_not_wait` and `munmap_without_a_loop_device_does_not_wait`.
The first of those used to write in its own thread, which now waits. It runs a script instead, and demands that the script ends and the file survives.

**Cost.** `umount` waits while a rank that has the mount's changes is down, and so does the last `close` after a lazy one. The table of mounts shows the type `fuseblk.rankfs`, not `fuse.rankfs`. It needs Linux 5.8. A mount with no loop device waits for the journal at every change and every `write`. With `-o sync`, 1,000 writes of 4 KiB took 19 s and not 0.5 s, in one run of a lightly optimised build on an overloaded machine.

**Tried and failed.** Rejected on paper: a helper for umount(8) misses `fusermount3 -u` and the system call. To wait only at `close` leaves a killed job's writes, and [A17](bug-A17-syncfs-saves-nothing.md).

**Review.** Plain, lazy, forced, bound, moved and copied mounts all ended, after a busy caller, as did one with an open file or a waiting lock, one that got SIGTERM, and 24 at once. The loop device was freed each time that this was looked at, after SIGKILL too. With every daemon dead, `umount -c` of an idle mount took 3 s. Plain `umount` waits then, as it did before, since it asks for the root's attributes. The mend had brought [A34](bug-A34-mount-a-fails-the-second-time.md) and [A37](bug-A37-waiting-umount-cannot-be-killed.md).
The waiting at each write had brought [A63](bug-A63-write-fails-for-a-strangers-loss.md). Root's mounts before Linux 6.18 need it only for `syncfs` and `sync`, since `umount` waits there anyway. An ordinary user's mount was not tried, since the machine lets only root open `/dev/fuse`.
