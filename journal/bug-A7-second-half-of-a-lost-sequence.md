# A7. The second half of a lost sequence destroys safe files

State: mended

**Last mend.** Every change waits until its job's earlier steps at other ranks are safe or deposited, with no limit of time and whether or not the mount sees its caller: [journal 168](168-deposits.md). The two cases that no choice of when to wait could both pass, `marker_at_another_rank_outlives_a_lost_step` and `new_name_waits_for_no_other_rank`, now do. The other tests are `order.rs` in `client/tests/machine` and in `sim/tests/sim`, and `cases/names/order.py`.

The rest of this entry is how it stood before that.

**How it showed.** An eviction lost `mv data data.1`, and the `> data` that followed destroyed data that had long been safe. Every command exited 0. With the steps on two ranks, `cp data other/copy; rm data` left neither file.

**Cause.** Only syncs looked at losses. And ranks know nothing of each other's early replies, so a step at one could be made safe before the client had learnt of a loss at the other.

**Mend.** A loss refuses, with EIO, every change by its job, and everybody's changes to the files and directories that it touched. Others may still make new names there. [A70](bug-A70-refusals-outlast-an-eviction.md) says when that ends (`client/src/machine/losses.rs`).
A change that *destroys* something, which is a removal, a rename, a truncation, a hole, an overwrite or a change of an extended attribute, leaves only once its job's earlier changes at other ranks are safe (`sequences.rs`).
Bytes that were still buffered when their job lost a change are given up, with an error, if they would replace others.

**Test.** `a_job_that_has_lost_a_change_can_make_no_other_until_it_has_heard`, `a_job_destroys_nothing_until_its_steps_at_other_ranks_are_safe` and `a_buffered_write_replaces_no_bytes_once_its_job_has_lost_a_change` in `client/tests/machine`, and the cases of A7.
The simulator holds every job to that order, and `breaches::unordered_steps` shows that it notices.

**Cost.** Such a step waits for the other rank's journal and up to 5 ms more, if its job has an unsafe change there; not measured. While that rank is down it waits for the takeover, and keeps its directory locked on that mount: see [A36](bug-A36-waiting-sync-holds-its-directory.md).

**Markers.** After `step > out; touch done`, with the two on different ranks, a loss could take the output and leave the marker. Through a mount or the C library, every change now waits for its job's earlier steps at another rank, unless that rank is *late*: one of its early replies has been unsafe for 100 ms.
So a loss of power no longer parts the two while the ranks keep up. The test is `a_marker_follows_its_jobs_step_at_another_rank_unless_that_rank_is_late`, and the case `marker_of_the_library_passes_its_step_at_once`. The case `markers_outlive_their_steps_when_the_power_fails` needs luck: before, one of three runs on a busy machine left markers with no output, 2 of 1,015.
The cost is a wait for one journal write each time that a job changes ranks, and 100 ms once when such a rank stops. All the threads of one client of the C library are one job, so those that use different ranks slow each other; not measured. Give each its own client.
On a very busy machine, a program that made small files on two ranks in turn ran at 46 to 61% of its rate on one rank with the local store, and at 28 to 55% on RADOS. Before, it ran at 64% or more.

**What was still open.** A marker does not wait for a late rank, nor if the mount cannot see its caller. It is then left without its step if that rank's holder and witnesses die, and the node dies or is evicted before it has replayed the step.
Run `sync out` between them, or put the marker in place with `mv`. The case `marker_at_another_rank_outlives_a_lost_step` is expected to fail.

**Tried and failed.** New names were made to wait without a limit. That case then passed, but `new_name_waits_for_no_other_rank` failed: a plain `touch` on a healthy rank waited for the stalled one, against the promise that other ranks keep serving. The kernel locks the directory meanwhile, so jobs that never used that rank would wait too.
The two cases make the same calls in the same state, so no choice of when to wait can pass both. The step itself could wait until it is safe, which is `-o sync`. Or the marker's rank could keep a copy of the step for the other's successor, which is a new protocol between ranks, and was not tried.

**Review.** The first mend's original case passes, and its tests were seen to fail with it taken out. From reading only: a failed sync of the directory does not end the refusals for its files. A failed sync of the file does, or the same user's `sync -f`.
Three scripts on two ranks then lost their data under that mend, which brought the waiting. Someone else then attacked the waiting, and found [A60](bug-A60-tasks-wait-for-each-others-rank.md) and [A62](bug-A62-shared-commit-skips-the-order.md).
Someone else attacked the markers. With rank 1 stalled under a job's steps, that job's pipeline made some 500 changes on rank 0 in 4.3 s, against 3.8 s before. The case of the power failures left no false marker among 787.
