# C62. A watched file that is deleted is never freed, and its watcher is not told

State: partly mended

**How it showed.** A process watched a file with inotify, and the file was removed. The watcher got neither `IN_DELETE_SELF` nor `IN_IGNORED`. Since the mend of
[A29](bug-A29-bound-file-vanishes.md), the file's room did not come back either, for as long as the watch lasted.

**Cause.** The kernel ends a watch when it drops a name and its own count of links is zero. The mount gives it [a spare link](71-the-link-count-that-the-kernel-keeps.md).
So the watch kept the inode, and the mount held what the kernel had.

**Mend.** If the kernel still has a closed file at a second census, the helper looks that up and is told that it has no links. The next census has the kernel drop that
name (`mount/src/kernel/unlinked.rs`). This also tells the watchers of a file that another node has removed.

**What is left.** The event comes three censuses late, and before Linux 6.18 not at all. To give it at once, the helper would have to look after every removal, watched or
not, which was not tried. Watch the directory for `IN_DELETE`.

**Test.** The cases of C62. `a_watcher_is_not_told_at_once_that_its_file_is_deleted` is expected to fail.

**Cost.** One look-up at each census for a deleted file that a bind mount or an `O_PATH` descriptor still uses. Not measured.
