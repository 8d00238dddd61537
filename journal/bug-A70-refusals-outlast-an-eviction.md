# A70. After a loss, a job's harmless changes fail for a minute

State: mended

**Now.** Reversed on purpose. A client that has lost something stops ([journal 160](160-a-client-that-has-lost-something-stops.md)), which fails strangers too, and for good. The case now demands that, and that nothing is shown or changed in silence. What follows is how it was mended before that.

**How it showed.** In seed 154006 of [journal 154](154-an-outside-check-after-the-first-mends.md), an eviction lost some early replies of a mount. A job there, which never syncs, then got EIO for every new file, for 36 s until the load ended. That check excuses errors for only 20 s after an eviction.

**Cause.** Since the mend of [A7](bug-A7-second-half-of-a-lost-sequence.md), a job that had lost a change could make no other until one of its syncs had failed, or for a minute after its first refusal. The minute was for `rm -r`, which goes on after an error.

**Mend.** The first refusal still comes however late, and tells the job. Refusals then end after 5 s. Only changes that destroy something go on failing for the minute, and only until the job makes a new name, which shows that it has gone on to other work (`client/src/machine/losses.rs`).
A failed sync ends them at once, as before. A file that has lost writes still gets no new name for a minute.

**Test.** `a_job_that_has_been_refused_and_goes_on_to_other_work_is_refused_no_more` in `client/tests/machine/syncs.rs`, and the case `refusals_outlast_an_eviction`.
Seed 154006 then kept every promise. So did a run of 150 s in which 11 sessions lost changes, and whose latest EIO came 7 s after its eviction.

**Cost.** A job that ignores its errors for 5 s can then build on the loss. So can one task of a job, if another was refused and it made no change in those 5 s itself. The syncs of an inode that lost a change still fail for a minute, and the first change of such an inode however late, since both are promised.

**Review.** A script that tried a harmless change until it worked could then remove an original: that is [A61](bug-A61-harmless-refusal-uses-up-the-guard.md).
