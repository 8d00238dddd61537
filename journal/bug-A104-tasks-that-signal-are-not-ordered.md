# A104. A task that is told of another's copy by a file or by their parent does not wait for it

State: mended

**Last mend.** No task may pass its neighbour's step any more, so it does not matter who has read what, or how word of it went: [journal 168](168-deposits.md). The record of readings is deleted. The cases are in `cases/names/order.py`, the one that was expected to fail among them.

The rest of this entry is how it stood before that.

**How it showed.** Two tasks of one job ran side by side. One copied a file to a stalled rank, made a flag on a local disk, and stayed. The other saw the flag and removed the original at once. A pool whose workers first copy and then remove is placed alike.

**Cause.** The mend of [A60](bug-A60-tasks-wait-for-each-others-rank.md) lets such tasks go on after 20 ms, which brings back that much of [A7](bug-A7-second-half-of-a-lost-sequence.md). The copy is lost only if its rank's holder and witnesses die, and the node then dies or is evicted.

**Mend.** The mount remembers which tasks of a job have opened each file to read it. A change that would remove, replace, empty or overwrite a file waits for all its job's steps, if the file was read anywhere outside the change's own task (`mount/src/tasks.rs`).
At first it waited only for the task that had read the file, which missed a copy of what a parent or an earlier task had read. The kernel keeps the target of a symbolic link, so one that anybody has read or followed counts as read by all.

**What was still open.** A copy is not noticed if the job got the original's bytes from another job or another node, or if some tens of thousands of other files have been opened on that mount since. The calls that are left are those of unrelated tasks, which must go on.
Have the task that copies sync its copy before it tells anybody.

**Test.** The cases of A104. The three in which the copier is not seen to read failed with the first mend. `task_removes_what_only_it_has_read_beside_a_dead_rank` shows what still goes on.
`task_removes_an_original_that_another_job_has_read_for_the_copier` is expected to fail.

**Cost.** Up to 131,072 records for each mount. A task that destroys a file which its job has read elsewhere, or a link that has been followed, waits for any neighbour's dead rank, even if no copy was made, or only that task followed the link.

**Review.** Seven more ways to destroy the original all waited: `dd conv=notrunc`, `truncate`, `fallocate -p`, `rm -r`, `sed -i`, `ln -sf` and `shred`. The copies were made by `cp`, `cat`, `tar` and `gzip`. Nothing was found beyond what is said above.

**Review.** Of the second mend. Its three cases failed on the old program and passed on the new. The cost was staged: beside a neighbour's stalled rank, a task waited to overwrite a file that an earlier task had read, and to remove a link that it alone had made and followed. Neither waited before.
