# A323. `syncfs` can succeed on a mount that has stopped or died

State: mended

**How it shows.** On Linux 6.12, six threads called `syncfs` on a stopped mount, through a descriptor from before the stop. 64 of 180 calls succeeded, where five made one at a time all failed.
Four calls were waiting for an unsafe change when the mount's process was killed. One gave EIO, and three succeeded, as did all later ones. On 6.1 each descriptor got the error at least once. `44879182` had nothing unsafe on those kernels.

**Cause.** As in [A322](bug-A322-syncfs-succeeds-on-a-full-store.md): the error of the loop device's write goes to one caller. Here waiting is no answer, since it would never end.

**Mend.** A failed write-back of one of the mount's own pages is told once to every descriptor, which is all that a local disk promises. So the mount keeps one such write unanswered (`attach/canary.rs`). It fails it at a loss, and the kernel fails it when the connection ends, however the process dies.
Up to 6.15 the kernel sends a copy of the page and waits for it nowhere, so no file stays open and the mount is not busy. Each mount tries that as it starts. If the kernel does wait, as 6.16 and 6.17 should, the mount works as with `-o sync`, and says so. That branch was not run on those two kernels. The trial had only 5 s, which was [A2200](bug-A2200-a-slow-start-makes-a-mount-slow-for-good.md).

**Rejected, on paper.** A page that stays dirty needs an open file, which would make `umount` fail. A second process that takes over the connection can be killed along with the first. Never answering the loop device would hang every `sync` on the machine.

**What went wrong.** The canary's ids were also the first spare ids of sealed files, so one such file read as zeros. The fixture of the upgrade caught it before it was committed.

**Test.** `each_descriptor_hears_from_syncfs_that_its_mount_has_stopped` and `…_has_died`. On 6.12, 75 of 120 and 11 of 12 calls succeeded without the mend, and none with it.
A second call through one descriptor can still succeed there (101 of 180 in `no_syncfs_succeeds_on_a_mount_that_has_stopped`, which passes on 6.1 and 7.3).

**Review of the canary.** By somebody else, once each on Linux 6.12. A plain mount, a confined one that squashes root, and one without `default_permissions` did not fall back, and could be synced, made read-only and writable again, and unmounted.
With the helper killed first, none of 120 calls of `syncfs` through 40 descriptors succeeded after a stop.
