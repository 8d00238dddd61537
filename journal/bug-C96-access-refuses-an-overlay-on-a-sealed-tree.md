# C96. `access` refuses writing to an overlay that lies on a sealed tree

State: mended

**How it showed.** It came with the mend of [C30](bug-C30-access-allows-too-much.md). A sealed tree was the lower layer of an overlayfs, as a container's image is. `access` with `W_OK` said no to its files and directories, though writing worked.

**Cause.** The overlay checks only that its lower file may be read. The mount took that check for the caller's own, and read the rights from the caller's call.

**Mend.** A check that an overlay makes is not taken for the caller's (`mount/src/process.rs`).

**Test.** The case `access_refuses_writing_to_an_overlay_on_a_sealed_tree`, which fails without the mend.

**Cost.** Through an overlay, `access` also goes by the mode alone for a squashed root.

**Review.** Somebody else used overlays on a sealed tree as root and as a user, with and without `default_permissions`: plain, with `metacopy` and `redirect_dir`, with `userxattr`, and one on another. `access`, copying up, renames and removals were right. On the tree itself `access` refused writing, and allowed it for paths that lead out by `..`, a symlink or a mount. Nothing was found.
