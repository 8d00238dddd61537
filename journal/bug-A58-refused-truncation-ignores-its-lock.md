# A58. A refused truncation is sent again after its lock has gone

State: mended

**How it showed.** By reading. A truncation that another client had overtaken was tried again with no look at its file's locks, so after an eviction it could land under the next holder.

**Cause.** Only the first try was checked.

**Mend.** Each try is (`client/src/contents/ops.rs`).

**Test.** `a_truncation_that_was_refused_is_not_sent_again_once_its_lock_has_gone` in `client/tests/machine/locks.rs`.

**Cost.** None.

**Review.** Somebody else put the old behaviour back, and saw that test fail.
