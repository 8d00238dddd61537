# C3208. One user's deep `chroot` blocks renamed files on its node

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** While a process had a root whose path was over 4,096 bytes, any file that another node had renamed gave EINTR by both names, to all users.

**Cause.** Reading that root's link gave ENAMETOOLONG, which failed the whole search for mounts.

**Mend.** That error means that the root is not `/`. Any other error in reading a namespace's table passes over that process, unless it says that the mount itself is short of something (`callers/src/mount_points.rs`).

**Test.** `a_process_with_a_very_deep_root_holds_up_no_renamed_file` fails on `425f5d2b`. It runs only in an emulated guest, in a PID namespace, since it upsets every older mount that can see it.

**Cost.** None.
