# A1320. A purge takes a file whose reader's note was never stored

State: mended

**Found by.** Testers, which were models. One script has the takeover. The full store was known, and only documented. Both were staged on the release.

**How it showed.** A node read an old file and was killed, cut off or unmounted, or the store was full, or the holder died. `find --unused-for 30d --delete` then removed the file.

**Cause.** Nobody waited for a note. A rank answered before it was durable, and dropped it on a full store. A client dropped it after ten minutes or beyond 65,536, and a rank ignored every note of a client that had missed the news of another's.

**Mend.** A read of a file that looks unused for a day waits until its note is durable. Notes are stored on a full store, and kept until they are. What a lost note can still hide is less than a day, and a rank that has lost a client allows for that. [Journal 370](370-what-a-purge-can-prove.md) has the design and its cost.

**Review.** Beside a snapshot, a full store comes to have no room even for a removal. The first version then left notes with their clients, and another tester lost a file by an unmount. A rank now takes 16,384 more from the reserve. Beyond those it journals that it has missed reads, and spares every file from a purge whose age reaches back to then.

**Test.** The cases of A1320, and `a_read_whose_note_was_answered_outlives_the_holder_and_the_reader` with the breach `UndurableReadNote`.

**Cost.** The day's first read of an old file waits for the store. Journal 370 has the rest.
