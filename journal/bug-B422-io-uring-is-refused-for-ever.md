# B422. An overwrite by io_uring at a file's old end gives EAGAIN for ever

State: mended

**How it showed.** Another node had lengthened the file. A plain write at its old end [was refused](bug-B5-append-by-flag-overwrites.md) each time, even after `fstat`, and under a lock.

**Cause.** Only a write that succeeded told the mount that the kernel no longer had the old size.

**Mend.** The refusal gives the kernel the size, with the file's lock held. The first EAGAIN stays: an append may have picked its offset just before a lock's grant raised the size.

**Test.** The case of B422.
