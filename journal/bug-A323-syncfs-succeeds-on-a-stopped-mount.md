# A323. `syncfs` can succeed on a mount that has stopped or died

State: open, before Linux 6.18

**How it shows.** On Linux 6.12, six threads called `syncfs` on a stopped mount, through a descriptor from before the stop. 64 of 180 calls succeeded, where five made one at a time all failed.
Four calls were waiting for an unsafe change when the mount's process was killed. One gave EIO, and three succeeded, as did all later ones. On 6.1 each descriptor got the error at least once. `44879182` had nothing unsafe on those kernels.

**Cause.** As in [A322](bug-A322-syncfs-succeeds-on-a-full-store.md): the error of the loop device's write goes to one caller. Here waiting is no answer, since it would never end.

**A way to mend it.** A failed write-back of one of the mount's own pages is told once to every descriptor. So the mount could keep such a page dirty, too. That needs a hidden file and a mapping that do not keep the mount busy.

**Until then.** `fsync` and `sync FILE` fail as they should, and so does a `sync -f` that begins afterwards, since it cannot open its path.

**Test.** `no_syncfs_succeeds_on_a_mount_that_has_stopped`, which is expected to fail under `scripts/old-kernel 6.12`.
