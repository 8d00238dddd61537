# B64. Stored zeros are lost because a job that computes seems to be truncating still

State: mended

**How it showed.** It came with the mend of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md). A job lengthened a file and went on computing, and another node wrote after the old end. The job's second process cleared
those bytes in a mapping, while the helper was held up. All 50 zeros were lost, where none had been before.

**Cause.** If the helper did not get the file's lock within a second, any thread that was running counted as amid its truncation.

**Mend.** It counts only if it has had no processor time in that second (`note_zeroing_by_truncation` in `mount/src/kernel/sizes.rs`).

**Test.** The case of B64.

**Cost.** One more read of `/proc` for each such trip to the helper.

**Review.** A reading of the change found no fault, and its test passed once more. No other attack was staged.
