# H3204. A refused look-up strips a container's read-only bind, on Linux 6.1 and 6.12

State: mended

**Found by.** A tester, which is a model, on real processes. The outsider's way was its lead.

**How it showed.** On a mount that squashes root, root's `stat` below a user's private directory detached every bind there. So did a `stat` from outside the mount's PID namespace.

**Cause.** The kernel lets such a caller through, and the mount refused the look-up. An old `fuse_dentry_revalidate` takes any error but EINTR and ENOMEM for a stale entry.

**Mend.** A privileged caller is refused at the directory's check, which drops nothing (`check_privileged_walk`). Any other error of a look-up becomes ENOMEM if the kernel has an entry there with mounts on or beneath it (`mount/src/live/containers/failures.rs`, and [691](691-no-answer-detaches-a-mount.md)).

**Test.** The two cases of H3204, which CI also runs on Linux 6.1. There both lose their bind on `425f5d2b`.

**Cost.** A look-up that fails with another error than ENOENT may search `/proc`. Its caller sees ENOMEM where something is mounted, and the log has the true error.
