# A7. The second half of a lost sequence destroys safe files

State: mended

**How it showed.** An eviction lost `mv data data.1`, and the `> data` that followed destroyed data that had long been safe. Every command exited 0.

**Cause.** Only syncs looked at losses.

**Mend.** A loss refuses, with EIO, every change by its job, and everybody's changes to the files and directories that it touched. Others may still make new names there.
That ends when the audience has heard a sync fail, or a minute after its first refusal: one refusal is too few, since `rm -r` goes on after an error (`client/src/machine/losses.rs`).

**Test.** `a_job_that_has_lost_a_change_can_make_no_other_until_it_has_heard` and its neighbours in `client/tests/machine/syncs.rs`, and the case `second_half_of_a_lost_sequence_destroys_safe_files`.

**Cost.** After such a loss, harmless changes fail too. A step that reaches *another* rank before the client has learnt of the loss is not stopped. That would take a sync at each change of rank, and a script that needs it must call one.

**Review.** The original case passes, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out. From reading only: a failed sync of the directory does not end the refusals for its files. A failed sync of the file does, or the same user's `sync -f`.
