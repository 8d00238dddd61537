# B421. A refused write lands, if a mapping has made its page dirty

State: mended

**How it showed.** Random stores, writes and reads ran against a model while the pool filled and emptied. In three of four runs, a `pwrite` that had given ENOSPC was read back.

**Cause.** The kernel copies a write into its pages before it asks. [Dropping them](bug-B310-a-refused-write-is-read.md) writes a dirty one back, and the stores beneath the write have gone.

**Mend.** A write is accepted after all if its file had a write-back meanwhile.

**Test.** `write_over_a_dirty_page_is_refused_wholly_or_not_at_all`.
