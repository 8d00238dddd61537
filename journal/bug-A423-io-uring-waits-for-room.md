# A423. A write by io_uring waits for room, so `program; rm output` hangs

State: mended

**How it showed.** `fio` with io_uring filled a small pool, and never ended.

**Cause.** The [conditional write](bug-B5-append-by-flag-overwrites.md) waited as a mapping's [must](bug-A420-held-close-stores-are-withdrawn.md).

**Mend.** It is withdrawn and gives ENOSPC, as an append does.

**Test.** The case of A423.
