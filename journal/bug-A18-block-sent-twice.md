# A18. `fsync` gives EIO because librados sent a block twice

State: mended

**How it showed.** A block was stored and its answer was lost. By the time that librados sent it again, Ceph had forgotten the request, and said that the object exists. The write failed.

**Cause.** `Exists` counted as success only if *we* had sent the block before.

**Mend.** Otherwise the object is read, and counts if it has the very same bytes. Each block has a random key, so no other has.

**Test.** `a_block_that_the_stores_own_library_has_sent_twice_is_stored` in `blocks`, and the case `block_resent_by_librados_fails_the_write`.

**Cost.** One read of the block, only then.

**Review.** Its test in `blocks` was seen to fail with the mend taken out.
Its case failed on a very busy machine, with a limit of 120 s that included the 12,000 writes of others. It now has those 120 s, or 30 s from when the path is back if that is later. With a looser limit still, it failed without the mend.
