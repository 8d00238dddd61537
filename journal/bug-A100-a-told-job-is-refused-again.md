# A100. A job that has been told of a loss is refused again at its first removal

State: mended

**Now.** A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)). No refusal ends, so none comes back, and on a new mount nothing is refused. Both cases gave way to `mount_that_has_lost_a_change_fails_every_call`, which ends with the removal of an older file on a new mount. What follows is how it was mended before that.

**How it showed.** In seed 156015 of [journal 156](156-an-outside-check-after-the-second-mends.md), an eviction lost a job's new files in one directory. Its next ones there failed for 5 s, as [A70](bug-A70-refusals-outlast-an-eviction.md) has it, and then worked.
Twenty seconds later it began to remove old files there, and got EIO for another 5 s.

**Cause.** A loss is on record for the job, for its user and for anyone. A new name meets only the job's own record. A removal meets them all, and the first refusal by each comes however late (`client/src/machine/losses.rs`).

**Mend.** What the client has made since its latest loss cannot be the original of a lost copy. Removing, renaming, emptying or overwriting only that is now as harmless as a new name, for the job and for strangers.

**Still open.** The first removal of an older file is still refused, however late. The calls are then the same as in [A61](bug-A61-harmless-refusal-uses-up-the-guard.md): a file is lost, new names are refused and then work, and an old file is removed.
There, letting it pass left neither the original nor its copy, and nothing tells the client which file a lost one was made from. An error that goes away is the lesser harm. `fsync` the directory after any EIO, or try again.

**Test.** `what_was_made_since_a_loss_can_be_removed_and_leaves_the_originals_guarded` in `client/tests/machine/syncs.rs`, and the case `a_job_that_was_told_is_refused_again_at_its_first_removal`. `a_job_that_was_told_is_refused_the_removal_of_an_older_file` is expected to fail.

**Cost.** While any loss is on record, the client remembers the last 65,536 to 131,072 inodes that it has made.

**Review.** Read for an older file that passes for new: only a `Make` counts, which never gives an existing file, and every record of a loss forgets them all. The cases were run. Nothing was found.
