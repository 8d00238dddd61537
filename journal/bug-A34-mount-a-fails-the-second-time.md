# A34. `mount -a` fails once rankfs is mounted

State: mended

**How it showed.** With the documented line in `fstab`, a second `mount -a` exited with 32 and said that rankfs was already mounted. The example `variant-calling` also stopped sealing its environment, and did not say so.

**Cause.** The mend of [A14](bug-A14-umount-does-not-wait.md) made the table of mounts show `/dev/loopN` and `fuseblk.rankfs`. mount(8) knows a line by its source, and the example knew rankfs by `fuse.rankfs`.

**Mend.** The table shows the path by which the device was found. So a thread makes the mount from a root directory of its own, in which the cluster's path is that device (`mount/src/attach.rs`). The example takes either type.

**Test.** `a_line_of_fstab_is_known_to_be_mounted`, in `mount/unmounts.rs`. The example was not run.

**Cost.** A mount that may not call `chroot` or `mknod` still shows `/dev/loopN`.

**Review.** A second `mount -a` knew lines whose folder had a space, a link or a trailing slash, with `ro` and with `sync`, and four of one cluster. Nothing was found.
