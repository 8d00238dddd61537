# B29. A mount that is killed while it drops a page or a name never exits

State: partly mended. The rest has a proof

**How it showed.** [Journal 109](109-letting-go-of-a-removed-tree.md) suspected it. It does not happen on Linux 7.3: a mount that was killed in either notice ended at once, and its stack showed waits that a signal ends, such as
`invalidate_inode_pages2_range_killable`. Older kernels wait past any signal.

**Cause.** The notice waits for a request that only the dead mount could answer. The kernel fails such requests when the mount's device is closed, which the waiting thread prevents.

**Mend.** The helper is started before any such notice. If the mount's first thread has ended and the helper's pipe is still open, it aborts the connection (`mount/src/helper/watchdog.rs`).
The [keeper](492-a-keeper-outlives-the-mount.md) now does that first, and the helper waits 44 s for it.

**What is left.** On those older kernels, the helper and the keeper may both be killed along with the mount, and an ordinary user's helper needs `/sys/fs/fuse/connections` to be mounted. Then use `umount -f`.

**Why no mend exists.** Only a living process can abort the connection, by `umount -f` or by that file system. The mount can start any number of helpers, but whoever kills its whole control group or container kills each, and its own waiting thread runs no code of ours.
To send no notice that can wait would leave stale pages and names. An ordinary user has no third way to abort.

**Test.** `a_killed_mount_whose_descriptors_stay_open_hangs_its_callers` holds the descriptors as the waiting thread would. `a_mount_that_is_killed_with_its_helper_hangs_its_callers` does so too, and is expected to fail. The third case of B29 stages the real thing, and passed before the mend.

**Cost.** The helper runs on more mounts than before, and reads one file of `/proc` each second.
