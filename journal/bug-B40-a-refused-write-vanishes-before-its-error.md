# B40. On a full store, a write vanishes from its own mount before its writer is told

State: mended

**How it showed.** In seed 154012 of [journal 154](154-an-outside-check-after-the-first-mends.md), on a full Ceph, a `write` of 55,501 bytes succeeded. The mount logged their loss 60 ms later. Three reads and a `stat` on that mount then showed the file without them,
and the writer's next steps succeeded, among them a `close` of another descriptor of the file. Its first error was ENOSPC from an `fsync`, 0.9 s after the write. Nothing that had been synced was lost.

**Cause.** A write is accepted before the store has room for it. When the store refused it, the client dropped it, and showed the file as it had been before.

**Mend.** Until the writer's descriptor has had its error, or is closed, the file keeps the size and times that the refused writes gave it, and a read of their place fails with ENOSPC
(`client/src/contents/refused.rs`). A truncation cuts that place back. `stat` and `rm` go on working, so room can still be made.

**Test.** The simulator's script `a_write_that_a_full_store_refuses_does_not_vanish_before_its_writer_is_told`, and the case `accepted_write_vanishes_before_any_error`.
The simulator's judge let no read fail. It now lets one fail only on a client that a full store has refused, while a write to that file there is neither flushed nor known to have failed.

**Cost.** On that mount, reads of the range from the first refused byte to the last fail for as long as the writer makes no call, though older bytes there may be sound.

**Review.** Someone who did not write it found that readers go on failing after room is back, which is [B36](bug-B36-a-refused-write-fails-readers-for-long.md). The judge excused any error of any read of the file.
It now excuses only ENOSPC, and no read that begins beyond the writes. `appends_that_a_full_store_refused_are_not_read_as_zeros` let no read fail, which left only the answer that this bug was. For a time it accepted an error for the
refused place while a writer was open. It also demands that earlier bytes can be read throughout, and that place once the writers have closed, with no zeros in any read.
Since an append gets its own error ([A45](bug-A45-killed-jobs-appends-land-late.md)), nobody believes in one that a full store refuses, and its place no longer fails reads. So that test again lets no read fail.
A second reader found that test stricter than before. Its load, repeated on real processes over 1,260 logs, gave no error and no zeros. The older program gave none either, so that shows no need for this last change.

**Since then** a full store drops no accepted byte, and this mend has gone with the loss that it dealt with ([journal 164](164-a-full-store-drops-no-byte.md)).
