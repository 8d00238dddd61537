# A104. A task that is told of another's copy by a file or by their parent does not wait for it

State: partly mended

**How it showed.** Two tasks of one job ran side by side. One copied a file to a stalled rank, made a flag on a local disk, and stayed. The other saw the flag and removed the original at once. A pool whose workers first copy and then remove is placed alike.

**Cause.** The mend of [A60](bug-A60-tasks-wait-for-each-others-rank.md) lets such tasks go on after 20 ms, which brings back that much of [A7](bug-A7-second-half-of-a-lost-sequence.md). The copy is lost only if its rank's holder and witnesses die, and the node then dies or is evicted.

**Mend.** The mount remembers which tasks have opened each file only to read it. A change that would remove, replace, empty or overwrite a file waits for the steps of every task that has read it, however the two are placed (`mount/src/tasks.rs`).

**Still open.** The task that wrote the copy may not be the one that opened the original, as when its parent read it. To wait for every task whose ancestor has read the file would stop a workflow engine's tasks for each other's dead rank, which is A60.
Nor is a copy noticed if it was read through a descriptor that can also write, or by `readlink`, or if some tens of thousands of other files have been opened on that mount since. Have the task that copies sync its copy before it tells anybody.

**Test.** The case `task_that_is_told_by_a_file_removes_an_original_too_soon`, and its two fellows that replace and empty one. `task_removes_an_original_that_the_copiers_parent_has_read` is expected to fail.

**Cost.** Up to 131,072 pairs of numbers for each mount. A task that destroys a file which a neighbour has read waits for that neighbour's dead rank, even if it made no copy.

**Review.** Seven more ways to destroy the original all waited: `dd conv=notrunc`, `truncate`, `fallocate -p`, `rm -r`, `sed -i`, `ln -sf` and `shred`. The copies were made by `cp`, `cat`, `tar` and `gzip`. Nothing was found beyond what is said above.
