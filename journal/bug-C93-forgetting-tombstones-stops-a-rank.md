# C93. One eviction can stop a rank while it forgets tombstones

State: mended

**How it showed.** It came with the mend of [H29](bug-H29-one-credential-flushes-evictions.md). A ledger had a tombstone for each of 12,000 credentials. One more credential left 50,000 with no results, and then enough results to pass the limit.
That one eviction took 104 s, in a lightly optimised test on a machine that was overloaded seven times. A successor would have replayed it.

**Cause.** It looked through all credentials for each tombstone that it forgot, and one with no results makes no room.

**Mend.** One look finds all that must go (`rank/src/ledger/tombstones.rs`).

**Test.** `one_look_finds_all_the_tombstones_that_must_go`. It uses the mend's own function, so it was not run without it.

**Cost.** None.

**Review.** Somebody else read the mend for other ways to need many looks, and found none. They saw the test fail when a look found only one tombstone, as it did before.
