# A1302. The health check misses a mount that SIGTERM has detached

State: mended

**Found by.** A tester, which was a model, by reading. It was then staged on the release. Its script shows that an option for mount(8) alone kept the check from mounting at all.

**How it showed.** The node stayed in service, so its jobs found the bare directory beneath the mount. And a mount that the check made again lacked the `noexec` that fstab's `user` implies.

**Cause.** The check asked only mounts that were in the table, and passed fstab's options on without mount(8).

**Mend.** A mount that fstab lists without `noauto`, and that no automounter covers, must be there. It is mounted again only if the check itself has drained the node, so an administrator can drain a node and unmount. It mounts through mount(8), or adds the implied options where `/sbin/mount.rankfs` is not installed.

**Review.** Another tester found that the node was resumed although a bind of the detached mount was dead. It now stays drained until that has gone.

**Cost.** Unmounting such a mount on a node in service now requeues its jobs.

**Test.** `a_mount_that_sigterm_has_detached_comes_back_with_its_options`.
