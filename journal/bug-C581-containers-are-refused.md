# C581. Containers are refused what a local disk allows

State: mended

**How it showed.** Mounting an overlay with its writable layer on a mount failed, `O_TMPFILE` gave EOPNOTSUPP, and root of a user namespace got EACCES where `access` had said yes.

**Cause.** None of the three was built.

**Mend.** [Journal 290](290-containers.md).

**Tests.** `cases/mounts/containers.py` compares each with tmpfs, and its cases failed before. `sim/unnamed_files.rs` takes a file without a name through takeovers, moves and drains.

**What is left.** `link` in a writable overlay gives EPERM, and `a_link_in_a_writable_overlay_outlasts_its_first_name` is expected to fail. Allowing it was tried, and lost the file ([290](290-containers.md#overlays)).

**Tried and failed.** At the `link`, the helper parked the overlay's entry under a hidden name that always leads to the file ([the patch](bug-C581-a-hidden-name.patch)). 1,500 random steps with links then agreed with tmpfs, and four jobs linked and replaced 160 files with no error. But `link` must return before that move can begin, and the move can fail. After `umount -l` of the mount, the second name gave ESTALE, where EPERM had come before any harm. Links that were in the layer beforehand still failed too. It stays out, but it is the way to go on.

**The rest has ended.** The kernel's overlay can no longer have its writable layer on a mount ([487](487-refusing-what-cannot-be-kept.md)). `cases/mounts/overlays.py` shows that refusal, and that `fuse-overlayfs` works.
