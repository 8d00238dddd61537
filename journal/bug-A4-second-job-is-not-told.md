# A4. A second job's `fsync` succeeds over its loss, a minute after the first job was told

State: mended

**How it showed.** An eviction lost two jobs' new directories in a shared one. One synced the parent and was told. The other synced it a minute later, and was not.

**Cause.** There was one record for each inode, and it went a minute after the first sync.

**Mend.** A loss has a record for its job, one for its user and one for whoever asks first, and each stays until its own audience has heard. Every descriptor that was open hears too, of a directory as of a file.
The minute remains, for jobs that cannot be told apart.

**Test.** `each_job_and_each_user_hears_of_its_own_loss_however_late` and `a_descriptor_that_was_open_hears_of_a_loss_whoever_else_has` in `client/tests/machine/syncs.rs`, and the case `second_jobs_fsync_hides_a_lost_file`.

**Cost.** Three records where there was one. Every 2 s a mount drops those of jobs that have ended, since their numbers come round again.

**Review.** The original case passes, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out.
