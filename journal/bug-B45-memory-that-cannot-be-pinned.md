# B45. `read` and `write` give EFAULT for memory that cannot be pinned

State: open

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A `read` into the memory of `memfd_secret`, and a `write` from it, gave EFAULT.
Memory that a device's driver maps should fare the same, which was not tried. So does a `read` at the end of a file whose buffer is bad, where a disk returns 0.

**Cause.** For a call that goes round the cache, the kernel pins the caller's pages before it asks the mount. It refuses to pin those.

**Mend.** None. The mount never hears of the call, and an opening's way is fixed before its program need have such memory. Go through an ordinary buffer.

**Test.** The case of B45, which is expected to fail.

**Cost.** None.

**Tried and failed.** The build of [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md), which sent every opening for reading and writing through the cache. The case passed, but wrong bytes came back in place of an error.
Openings that only read or only write would have had to go the same way, which is B6 again.
