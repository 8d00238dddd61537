# A3111. On a full store, a job exits ahead of its held stores

State: mended

**Found by.** A tester (a model), on a full store.

**How it showed.** A job filled a mapped output, in part with the zeros that it had. `job && touch done` made `done` at once, and another node read none of the results.

**Cause.** A write-back with no differences sets the file's time, which gives ENOSPC behind held bytes. After a failed write-back the kernel leaves out the flush of the next close, which is what keeps an exit waiting.

**Mend.** Failing to set that time is no error, and [no write-back fails any more](bug-A3103-a-write-back-fails-in-silence.md).

**Test.** `an_exit_waits_for_held_stores_though_others_changed_nothing`, which failed before.
