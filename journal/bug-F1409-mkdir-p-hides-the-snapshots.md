# F1409. `mkdir -p` of a directory under `.snap` hides the snapshots

State: mended

**Found by.** A model that tested the release, with `user/mkdir-p-hides-the-snapshots.py`.

**How it showed.** `mkdir -p project/.snap/monday/results` made three real directories. On another node, `cp -a .snap/monday/results .` then exited with 0 and brought back nothing.

**Cause.** `mkdir -p` makes each step before it looks, and a `mkdir` of `.snap` makes a real one.

**Mend.** A real `.snap` hides no snapshot's name. If the thread that made it goes on to make such a name, it gets EEXIST, and the empty directory is removed again (`mount/src/past/mistakes.rs`). To refuse the first `mkdir` is simpler, but `tar` could then not unpack an archive that has a real `.snap`.

**Test.** The case `mkdir_p_under_snap_changes_nothing_and_tar_still_unpacks_a_real_one`, which fails without the mend.

**Cost.** Each new name in a real `.snap` needs rank 0, and cannot be that of a snapshot.

**Review.** A model that attacked the mends. `mkdir -p` under a snapshot that has been removed makes a real `.snap` like any other. An archive of `.snap/monday` gives EROFS where `monday` is a snapshot, which is the mend's price: a clear error, where the old bug hid snapshots in silence.

**A second mend.** The first had let snapshots show only while the real `.snap` was empty. They now always do, and `mkdir_p_under_a_removed_snapshot_hides_no_other` fails without that.

**What is left** provably has no mend, since one call would need two answers. A listing of a real `.snap` has only its real names: `rm -r` and `tar` must see just those. And a `mkdir` of `.snap/monday` must find the snapshot for `mkdir -p`, and make a directory for `tar`, which fails with a clear error. `tar_unpacks_a_path_through_snap_where_that_snapshot_shows` is expected to fail.

**The rest has ended.** The name is now reserved ([487](487-refusing-what-cannot-be-kept.md)). See `nothing_can_be_named_snap` and `mkdir_p_under_snap_makes_nothing_and_hides_no_snapshot`.
