# F1408. On a mount with `root=`, `.snap` shows another tree after a rename

State: mended

**Found by.** A model that tested the release, with `user/snap-of-a-renamed-root-shows-another-tree.py`.

**How it showed.** `/lab` was mounted by itself and renamed, and a new `/lab` was made. The mount's `.snap` showed the new one's files.

**Cause.** The option's text was resolved in each snapshot.

**Mend.** The top is found by its inode (`mount/src/past/top.rs`). The text counts only in a snapshot that lacks that inode, and only while it still leads to the mount's directory.

**Test.** The case `snap_follows_a_mounts_root_through_renames`, which fails without the mend.

**Cost.** Where the text does not lead to that inode, a request to the rank that made it.

**Review.** A model that attacked the mends. The first mend asked every rank, so `.snap` waited for any that was down: see the case `snap_of_a_new_root_waits_for_no_other_rank`. It also brought [H1421](bug-H1421-snap-of-a-moved-root-opens-a-closed-home.md).
