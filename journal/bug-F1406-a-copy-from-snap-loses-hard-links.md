# F1406. A copy from `.snap` loses hard links

State: mended

**Found by.** A model that tested the release, with `user/hard-links-split-in-a-copy-from-snap.py`.

**How it showed.** The kernel dropped unused inodes while `tar` read a snapshot. It exited with 0, and had none of 20 hard links.

**Cause.** Programs saw node ids, which came from a counter, and were forgotten with the node. Listings gave the present's numbers.

**Mend.** The number is made from the snapshot and the inode (`mount/src/past/numbers.rs`), for `stat` and for listings within a snapshot.

**Test.** The case `a_file_under_snap_keeps_its_number_when_the_kernel_forgets_it`, which fails without the mend.

**Cost.** The kernel keeps no attributes under `.snap`, so each `stat` and each check there is a trip to the mount. Not measured.
