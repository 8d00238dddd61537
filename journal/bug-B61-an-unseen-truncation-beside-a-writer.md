# B61. On a mount that cannot see its callers, emptying a busy log gives EINVAL

State: mended

**How it showed.** It came with the mend of [B33](bug-B33-an-old-look-lets-a-write-truncate.md). With no fault, a program emptied a log again and again while another node appended to it. 12 of 600 calls of `ftruncate` failed.

**Cause.** A truncation to the size that the file had at the caller's look may be the kernel's own, so it is not carried out. It succeeded only if the file still had that size, and another node could write in between.

**Mend.** It succeeds all the same, and changes nothing (`refuse_truncation` in `mount/src/ops/attributes.rs`). The look is a part of the call, so the file had that size during the call, and the other node's bytes count as written afterwards.

**Test.** The case of B61.

**Cost.** None.

**Review.** Someone who did not write it saw its case fail without it. They followed looks by several threads, and a file that shrinks meanwhile, by reading alone, and found no wrong outcome.
