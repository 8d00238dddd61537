# B91. The C library's `stat` misses a write that a full store has refused

State: mended

**How it showed.** On a full store, `rankfs_stat` gave a size of 0 and no error for a file whose write had been accepted, before the writer had had its ENOSPC.

**Found by.** The [last outside check](158-an-outside-check-after-the-last-mends.md), in the record of a run under faults.

**Cause.** The mend of [B40](bug-B40-a-refused-write-vanishes-before-its-error.md) counts such writes. But a `stat` by path skipped that if the client had nothing left to send, and refused writes have left its backlog.

**Mend.** It counts them there too (`Files::stat`).

**Test.** The case `librarys_stat_misses_a_write_that_a_full_store_refused`, which fails without the mend.

**Cost.** None.

**Review.** By its finder, on real processes. The script that showed it gave a size of 0 three times in three before the mend, and the written size with it. A hard link and a symbolic link then gave that too, also after another client's `chmod`.
The size went back to the stored one once the writer had had its error or closed, and followed its own truncation, another client's lengthening and a replacement of the name. An idle open file showed each of 300 sizes and times that another client set.
After another client's shortening the refused size stays until the writer has heard. By reading, this `stat` still lacks the times of the refused write. The seed that found it was run again, and showed no wrong size.

**Since then** a full store drops no accepted byte, and this mend has gone with the loss that it dealt with ([journal 164](164-a-full-store-drops-no-byte.md)).
