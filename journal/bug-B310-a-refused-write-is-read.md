# B310. A write that was refused can be read

State: a limit of FUSE

**How it showed.** Random calls on two files, beside a pool that kept filling, once read bytes that the file never had. Of 2,000 refused writes that were each followed by a read, 589 reads showed them.

**Cause.** The kernel copies a write into its pages before it asks, and Linux 7.3 keeps them after an error. The mount dropped them only after it had answered.

**Mend.** It drops them before. Another thread can still see them while the `write` is under way.

**Test.** `write_that_was_refused_is_never_read`.

**What is left** is real: `a_write_that_is_being_refused_is_read_by_nobody` is expected to fail. The kernel copies the bytes before it sends the write, and a cached read sends nothing, so the mount cannot come between them.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
