# B16. A write with `RWF_NOAPPEND` lands at the end

State: mended

**How it showed.** It did so after a `fallocate`, or after another node's append.

**Cause.** Only its offset tells it from an append, and the mount trusted that only while it was sure of the kernel's size. It did not count `fallocate`.

**Mend.** The mount tracks the least and the greatest size that the kernel may have. A write below those is no append. For any other that is not at the true end, it reads
the call's flags as for [B5](bug-B5-append-by-flag-overwrites.md), with the same limits.

**Test.** The two cases of B16.

**Cost.** That of B12.
