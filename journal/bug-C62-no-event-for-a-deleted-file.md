# C62. A watched file that is deleted is never freed, and its watcher is not told

State: closed: the rest is no wrong answer

**How it showed.** A process watched a file with inotify, and the file was removed. The watcher got neither `IN_DELETE_SELF` nor `IN_IGNORED`. Since the mend of
[A29](bug-A29-bound-file-vanishes.md), the file's room did not come back either, for as long as the watch lasted.

**Cause.** The kernel ends a watch when it drops a name and its own count of links is zero. The mount gives it [a spare link](71-the-link-count-that-the-kernel-keeps.md).
So the watch kept the inode, and the mount held what the kernel had.

**Mend.** If the kernel still has a closed file at a second census, the helper looks that up and is told that it has no links. The next census has the kernel drop that
name (`mount/src/kernel/unlinked.rs`). This also tells the watchers of a file that another node has removed.

If this mount has removed the file, it waits for no census. It does the same once the file is closed, if the kernel has not forgotten it after 0.2 s, as it does nearly every file.

**What is left.** After another node's removal the event comes three censuses late, since nothing else tells a mount of that. Before Linux 6.18 it does not come at all. Watch the directory for `IN_DELETE`.

**Test.** The cases of C62. `a_watcher_is_not_told_at_once_of_another_nodes_removal` is expected to fail.

**Cost.** A timer for each removal of a file. One look-up at each census for a deleted file that a bind mount or an `O_PATH` descriptor still uses. Not measured.

**Review.** Somebody else removed a second name of a running program, a bound socket, an open pipe, a mapped file, a watched one, one with an `O_PATH` descriptor, and both ends of a bind mount. Then they removed the last name of the program and of the bound file. All went on working, and the watcher was told of no deletion.

**Checked in the kernel's source.** It is not quite true that no notice makes an event: `fuse_notify_delete` reaches `d_delete`. But no request tells of a watch, so each node would need a live lease on every inode that its kernel has. A watch on the directory hears only its own node.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
