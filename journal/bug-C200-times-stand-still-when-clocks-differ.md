# C200. When clocks differ by seconds, changes move neither mtime nor ctime

State: mended

**How it showed.** A standby's clock was 20 s behind its holder's. For 20 s after the takeover, `create`, `rename` and `unlink` left a directory's times as they were, and Python on another node did not find a new module there.
With no fault at all, the same held for `truncate`, `touch` and `chmod` of a file that a node with a fast clock had written.

**Found by.** A tester of the core, on real processes.

**Cause.** So that times never go back, a change that was dated up to 60 s before the last one was given that one's time again.

**Mend.** It is given a microsecond more (`namespace/src/view/plan.rs`). A nanosecond was tried first, and Python still missed the module, since it keeps times as floats. A tester of this mend showed the same of writes, which now take that step too.

**Test.** The two cases of C200, in `cases/names/times.py`. Both fail without the mend.

**Cost.** Changes that overlap can leave times a few microseconds apart, by the order in which they commit.

**Review.** Both cases fail on the old program and pass. Through six takeovers under load, 1,849 looks at a busy directory never saw its mtime stand, go back or run ahead. At `abacfb2` a write in place after a fast node still moved the mtime by only a nanosecond, which Python did not see. That has been mended since.

**Review of the later mend.** The case with a write fails on the old program and passes. The larger step for writes brought [B90](bug-B90-close-moves-the-mtime-of-a-fragmented-file.md) to light.
