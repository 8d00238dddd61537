# F15. A create that Ceph sends twice can fail a restore half way

State: mended

**How it showed.** By reading: the second try finds the first one's object, and the restore took that for an error, with the pool
already erased.

**Cause.** It took `Exists` and `Unknown` as final.

**Mend.** `create_exactly` tries again, and accepts an object that has just the same bytes and epoch. Any other still fails the
restore, so two at once cannot mix.

**Test.** `a_create_that_is_sent_again_succeeds_and_anothers_does_not` in `crates/store/src/pools.rs`. It was not staged on Ceph.

**Cost.** None.

**Review.** The test fails without the mend. By reading, every create of a restore goes this way, and one that lands late can only fail a later restore, which can be run again.
