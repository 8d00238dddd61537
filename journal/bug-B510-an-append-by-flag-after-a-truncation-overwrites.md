# B510. An append by flag is misplaced after another node's truncation

State: mended

**How it showed.** A node had written through a write-only descriptor. Another truncated the file, and after an `fstat` on the first it appended. The first node's next `pwritev2` with `RWF_APPEND` then covered those bytes.
It took a plain write in between until the second mend of [B422](bug-B422-io-uring-is-refused-for-ever.md), and after that only a lock. An append by flag through io_uring also left a hole up to the old, longer end, even under a lock.

**Found by.** Random writes, appends, truncations and `fstat`s through two write-only descriptors that took turns under a lock. It failed within about a thousand steps. The race tester had not found it.

**Cause.** Once a write is known to have ended, the mount took the kernel's size to be at least that write's end. But the kernel may have taken a smaller size since. So the append came at an offset that the mount had ruled out as an end, and passed for a plain write.
And nothing lowered the kernel's size for a file that nobody reads.

**Mend.** A smaller size that the kernel is offered also lowers what an unfinished write proves (`Effect::Reaches`). An `open` or a lock has the helper touch such a file, if the kernel may take it for longer than it is.
With neither, io_uring's request is that of a plain write beyond the end, which must leave the hole ([B5](bug-B5-append-by-flag-overwrites.md)).

**Test.** The two cases of B510.
