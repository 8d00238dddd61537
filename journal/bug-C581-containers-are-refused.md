# C581. Containers are refused what a local disk allows

State: mended

**How it showed.** Mounting an overlay with its writable layer on a mount failed, `O_TMPFILE` gave EOPNOTSUPP, and root of a user namespace got EACCES where `access` had said yes.

**Cause.** None of the three was built.

**Mend.** [Journal 290](290-containers.md).

**Tests.** `cases/containers.py` compares each with tmpfs, and its cases failed before. `sim/unnamed_files.rs` takes a file without a name through takeovers, moves and drains.
