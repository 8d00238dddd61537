# B3058. A synchronous write that was refused lands all the same, and so twice

State: mended

**Found by.** Two testers (models), through a mount and through the C library.

**How it showed.** With `O_DSYNC` on a full store, an append of 1 MiB gave a short count and landed whole, so the job wrote its rest again. In the library, a write at the descriptor's position gave ENOSPC and moved the position. A job's own log did the same, and could not be shortened among its held lines, for as long as its lines were buffered.

**Cause.** The bytes were accepted, and the sync that followed in the same call failed.

**Mend.** No append is ever accepted before its commit. One whose first parts have been answered waits for room, and any other is withdrawn at any error. Once an append is committed, only its own safety is waited for, so other bytes cannot fail it. The library moves its position after the sync.

**Test.** The two cases of this number in `cases/contents/own_writers.py` fail on 0.3.0.

**Cost.** An append that the kernel has cut waits for room if the store fills with no warning between its parts. It can be killed. A placed write whose sync fails may still land later, at its own place, as on a local disk.
