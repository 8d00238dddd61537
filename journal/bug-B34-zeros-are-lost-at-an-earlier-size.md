# B34. Stored zeros are lost once a file has an earlier size again

State: mended

**How it showed.** It came with the mend of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md). A job saw a file at 150 bytes, and cut it to 100. Another node filled it to 150 again. The job saw that, and cleared
the last 50 bytes through a mapping. The file grew once more, and kept all 50.

**Cause.** The mount remembered the size that the kernel had taken in the last turn, even after a truncation or a write had changed it. So the kernel got that size again with no turn, and in the next turn the zeros
beyond 100 passed for its own. In the same way a seek could have found an old size ([B26](bug-B26-a-seek-finds-an-old-size.md)).

**Mend.** Any other size that the kernel gets or is offered cancels that memory (`Size::taken` in `mount/src/kernel/sizes.rs`).

**Test.** The case of B34, which failed before the mend.

**Cost.** Now and then one more trip to the helper. Not measured.

**Review.** Someone who did not write it had the kernel take the earlier size by an `fstat` before the file had any page, in place of the truncation. The zeros stayed. So they did in 13,512 operations of fsx beside `stat`, `chmod` and `open`.
