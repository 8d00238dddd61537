# A7. The second half of a lost sequence destroys safe files

State: partly mended

**How it showed.** An eviction lost `mv data data.1`, and the `> data` that followed destroyed data that had long been safe. Every command exited 0. With the steps on two ranks, `cp data other/copy; rm data` left neither file.

**Cause.** Only syncs looked at losses. And ranks know nothing of each other's early replies, so a step at one could be made safe before the client had learnt of a loss at the other.

**Mend.** A loss refuses, with EIO, every change by its job, and everybody's changes to the files and directories that it touched. Others may still make new names there. [A70](bug-A70-refusals-outlast-an-eviction.md) says when that ends (`client/src/machine/losses.rs`).
A change that *destroys* something, which is a removal, a rename, a truncation, a hole, an overwrite or a change of an extended attribute, leaves only once its job's earlier changes at other ranks are safe (`sequences.rs`).
Bytes that were still buffered when their job lost a change are given up, with an error, if they would replace others.

**Test.** `a_job_that_has_lost_a_change_can_make_no_other_until_it_has_heard`, `a_job_destroys_nothing_until_its_steps_at_other_ranks_are_safe` and `a_buffered_write_replaces_no_bytes_once_its_job_has_lost_a_change` in `client/tests/machine`, and the cases of A7.
The simulator holds every job to that order, and `breaches::unordered_steps` shows that it notices.

**Cost.** Such a step waits for the other rank's journal and up to 5 ms more, if its job has an unsafe change there; not measured. While that rank is down it waits for the takeover, and keeps its directory locked on that mount: see [A36](bug-A36-waiting-sync-holds-its-directory.md).

**Still open.** A step that destroys nothing does not wait. So after `step > out; touch done`, with the two on different ranks, an eviction can take the output and leave the marker. Run `sync out` between them, or put the marker in place with `mv`. The case `marker_at_another_rank_outlives_a_lost_step` is expected to fail.

**Tried and failed.** New names were made to wait too. That case then passed, but `new_name_waits_for_no_other_rank` failed: a plain `touch` on a healthy rank waited for the stalled one, against the promise that other ranks keep serving. The kernel locks the directory meanwhile, so strangers would wait too.
A wait with a limit cannot help, since a step is lost only if its rank never answers.

**Review.** The first mend's original case passes, and its tests were seen to fail with it taken out. From reading only: a failed sync of the directory does not end the refusals for its files. A failed sync of the file does, or the same user's `sync -f`.
Three scripts on two ranks then lost their data under that mend, which brought the waiting. Someone else then attacked the waiting, and found [A60](bug-A60-tasks-wait-for-each-others-rank.md) and [A62](bug-A62-shared-commit-skips-the-order.md).
