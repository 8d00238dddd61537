# B86. A program's own look for capabilities lets a failed write truncate the file

State: mended

**How it showed.** A program asked for the length of a file's `security.capability`, and then made an asynchronous `O_DIRECT` write with a bad buffer. None of the 100 bytes that another node had synced were left.

**Found by.** A reader of the journal who wrote none of the mends. [B1](bug-B1-a-failed-write-truncates.md) was marked as mended, though its entry admitted this.

**Cause.** The mend of B1 takes that look for the sign of a caller's truncation, since the kernel makes it before one.

**Mend.** A truncation by descriptor, to a size that the kernel may believe, is also refused if its thread waits in a call that writes (`mount/src/ops/attributes.rs`). A worker of io_uring shows no call, as a tester of this mend found, so its kernel stack is read.

**What is left.** A mount that cannot trace the caller has only the look to go by.

**Test.** The two cases of B86, which fail without the mend.

**Cost.** One reading of `/proc` for each such truncation. Not measured.

**Review.** The case fails on the old program and passes. Seven kinds of failed write after such a look kept the bytes of the other node, and truncations by `ftruncate` and io_uring still worked. At `abacfb2` the bytes were still lost if one worker of io_uring made both the look and the write. That has been mended since.

**Review of the later mend.** The worker's case fails on the old program, and passed nine times. A ring with a polling thread also kept the other node's bytes, and truncations by io_uring still worked.

**Mend of the rest.** A reviewer, a model, showed that a program of 32 bits still lost the bytes (`review/failed-write-of-32-bits-truncates.py`). A truncation is now a caller's only if its thread is seen in `ftruncate` to that size, or its kernel stack says so. Where neither can be seen, the rule of [B33](bug-B33-an-old-look-lets-a-write-truncate.md) applies ([340](340-what-proc-does-not-prove-is-unknown.md)).
`a_failed_write_in_an_unknown_call_truncates_nothing` fails on `938540b6`. An untraced caller's cached writes pay a look at the size.
