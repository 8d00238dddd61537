# B79. A read by io_uring is written over a mapped file that it was not aimed at

State: mended

**How it showed.** It came with an attempt at [B21](bug-B21-a-read-into-a-mapping-is-lost.md), and was never released. With no fault and no race, a program read into a plain buffer, and a file that it had mapped got those bytes for good.
It had used the read's `iovec` again after submitting it, or had let the ring pick the buffer after an earlier read into the mapping.

**Found by.** A tester of the mends, on real processes.

**Cause.** The mount took the one entry in the program's rings that fitted a request for that request's own. But a ring shows old entries and can lack the right one, and a read has no bytes to compare.

**Mend.** The mount reads no rings any more. So what io_uring has of B21, [B5](bug-B5-append-by-flag-overwrites.md) and [B12](bug-B12-long-appends-are-torn.md) is open again, with its cases expected to fail.

**Test.** The cases of B79, which both failed while the mount read rings.

**Cost.** None but those bugs.

**Review.** Both cases fail on the program that read rings, and pass on the one just before it. That the reading has been taken out whole was checked by comparing the code.

**Review.** The revert's change to the code was compared again, and is exactly the reverse of the one that read rings. Both cases pass on real processes.
