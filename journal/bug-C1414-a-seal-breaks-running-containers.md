# C1414. Sealing a tree breaks the containers that use it

State: mended

**Found by.** A model that tested the release, with `user/a-seal-breaks-running-containers.py`.

**How it showed.** Another node sealed an overlay's lower layer, and each file that the overlay had used gave ESTALE. A bind over one of the tree's files was detached.

**Cause.** A sealed file gets a node id of its own, so the kernel dropped its old entry.

**Mend.** The mount knows which file the kernel has at each name (`mount/src/kernel/file_entries.rs`). Such a file stays an ordinary one if something may be mounted on it, or if an overlay may have a layer on this mount.

**Test.** The case `a_seal_leaves_binds_and_overlays_alone`, which fails without the mend.

**Cost.** On a mount that has had an overlay, files that the kernel knew before their seal are no faster until it has forgotten them.

**Review.** A model that attacked the mends. Only 64 names of a file were known, and a search from before a directory's move was believed afterwards. Both are mended, and have cases.
