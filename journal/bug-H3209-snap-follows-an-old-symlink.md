# H3209. `.snap` follows a user's old symbolic link on a mount with `root=`

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** Root mounted `/scratch/bob`, which in one snapshot had been Bob's link into Alice's closed home. Bob read there through `.snap`.

**Cause.** The mount's path was resolved in the snapshot as root, through any link. H1310 had been mended only for the live path.

**Mend.** That walk follows only root's own links too (`mount/src/snapshots/top.rs`).

**Test.** `snap_on_a_mount_of_a_part_follows_no_users_link` fails on `425f5d2b`.

**Cost.** None.
