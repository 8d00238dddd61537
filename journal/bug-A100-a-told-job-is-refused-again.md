# A100. A job that has been told of a loss is refused again at its first removal

State: open

**How it showed.** In seed 156015 of [journal 156](156-an-outside-check-after-the-second-mends.md), an eviction lost a job's new files in one directory. Its next ones there failed for 5 s, as [A70](bug-A70-refusals-outlast-an-eviction.md) has it, and then worked.
Twenty seconds later it began to remove old files there, and got EIO for another 5 s.

**Cause.** A loss is on record for the job, for its user and for anyone. A new name meets only the job's own record. A removal meets them all, and the first refusal by each comes however late (`client/src/machine/losses.rs`).

**Why it is left.** A job's own record could stand for the others once its refusals are over. That was not tried: a failed `open` is easily ignored, and this refusal may be all that keeps the job from destroying an original whose copy was lost ([A7](bug-A7-second-half-of-a-lost-sequence.md)). An error that goes away is the lesser harm.

**Test.** The case `a_job_that_was_told_is_refused_again_at_its_first_removal`, which is expected to fail.
