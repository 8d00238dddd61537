# A321. The health check for Slurm misses a mount, or resumes a node without it

State: mended

**How it showed.** Under a real Slurm:
1. A mount that `fstab` listed through a link, or with a last slash, was never looked at, and its job ran on.
2. One with `noauto` was unmounted and not mounted again. The node was resumed, and the rerun worked in the empty directory beneath.
3. A bind mount of a dead mount stayed, and the node was resumed. Every job that used it would have failed.

**Cause.** The script compared `fstab`'s text with the kernel's table, took `noauto` to mean unused, and took a successful `umount` for the mount's end.

**Mend.** It resolves the path, mounts again whatever it has unmounted, and keeps the node drained while the old mount is bound elsewhere.

**Test.** The three cases of A321 in `cases/tools/slurm.py`, which failed before.

**Cost.** A node with such a bind mount needs an operator. Binds in other mount namespaces are not seen.
