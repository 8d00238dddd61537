# B60. On a full store, readers of a shared log get EIO

State: mended

**How it showed.** In seed 156102 of [journal 156](156-an-outside-check-after-the-second-mends.md), Ceph's metadata pool was full for 10 s, and 30 reads failed with EIO on clients that had not been evicted.
Most were of a log to which another job on the same client had appended.

**Cause.** The mend of [B40](bug-B40-a-refused-write-vanishes-before-its-error.md) fails a read of refused bytes until their writer has been told, and chose EIO for that. EIO means an eviction or damage, and chaos lets a full store give only ENOSPC.

**Mend.** Such a read gives ENOSPC, as the writer's next call will. It still fails, since the older bytes would be a wrong answer. The kernel turns any error into EIO or SIGBUS for a read through its cache.

**Test.** `a_write_that_a_full_store_refuses_does_not_vanish_before_its_writer_is_told`, which demanded EIO and now demands ENOSPC. Chaos's judge is unchanged.

**Cost.** None.

**Review.** Someone who did not write it put EIO back, and saw the test fail. They then moved the check for [B36](bug-B36-a-refused-write-fails-readers-for-long.md), and staged nothing else.

**Since then** a full store drops no accepted byte, and this mend has gone with the loss that it dealt with ([journal 164](164-a-full-store-drops-no-byte.md)).
