# A5. A killed `fsync` uses up the report of a loss

State: mended

**How it showed.** A job was killed while its `fsync` waited, and its file was then lost. A later `fsync` of the directory succeeded.

**Cause.** The sync went on waiting with no caller, and took the loss off the record when it ended.

**Mend.** A sync takes nothing off the record. Whoever delivers its error says so afterwards, and a mount first makes sure that the caller is not being killed. An abandoned sync ends.

**Test.** `a_sync_whose_caller_has_gone_takes_no_news_with_it` in `client/tests/machine/syncs.rs`, and the case `killed_fsync_takes_the_news_of_a_loss`.

**Cost.** One read of `/proc` for each sync that fails.

**Review.** The original case passes, and the tests in `client/tests/machine/syncs.rs` were seen to fail with the mend taken out.
