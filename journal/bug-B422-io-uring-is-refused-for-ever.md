# B422. An overwrite by io_uring at a file's old end gives EAGAIN for ever

State: mended

**How it showed.** Another node had lengthened the file. A plain write at its old end [was refused](bug-B5-append-by-flag-overwrites.md) each time, even after `fstat`, and under a lock.

**Cause.** Only a write that succeeded told the mount that the kernel no longer had the old size.

**Mend.** The refusal gives the kernel the size, with the file's lock held. The first EAGAIN stays: an append may have picked its offset just before a lock's grant raised the size.

**Test.** The case of B422.

**Second mend.** The first EAGAIN also came after a lock, and even after a new `open`, where a program has done all that it can. Both now have the helper make a request under the file's lock, if the file may be longer than the kernel believes and is open for writing without `O_APPEND` (`rule_out_ends_before`).
That proves that no append is on its way with an old offset. A grant does so for the job's other files too. Six of the nine ways in `io_uring_overwrites_at_an_old_end_after_a_lock_or_an_open` gave EAGAIN before.
It costs a look at the size of each such file at every grant, which waits for that file's rank as it does for one that the job reads. It also brought out [B510](bug-B510-an-append-by-flag-after-a-truncation-overwrites.md).

**Why it stays for a writer with no lock and no new `open`.** Its request is, byte for byte, that of an append by flag ([B5](bug-B5-append-by-flag-overwrites.md)). Writing it at its offset loses another node's synced bytes if it was an append, and appending it misplaces it if it was not.
Nor can the kernel be made to try again with the new size: io_uring's worker hands both EAGAIN and a short count to the program. So an error before any harm is the only answer that is right for both.
