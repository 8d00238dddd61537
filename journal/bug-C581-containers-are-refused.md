# C581. Containers are refused what a local disk allows

State: partly mended

**How it showed.** Mounting an overlay with its writable layer on a mount failed, `O_TMPFILE` gave EOPNOTSUPP, and root of a user namespace got EACCES where `access` had said yes.

**Cause.** None of the three was built.

**Mend.** [Journal 290](290-containers.md).

**Tests.** `cases/containers.py` compares each with tmpfs, and its cases failed before. `sim/unnamed_files.rs` takes a file without a name through takeovers, moves and drains.

**What is left.** `link` in a writable overlay gives EPERM, and `a_link_in_a_writable_overlay_outlasts_its_first_name` is expected to fail. Allowing it was tried, and lost the file ([290](290-containers.md#overlays)). The hidden name of [320](320-a-shared-site-point-by-point.md) has not been tried.
