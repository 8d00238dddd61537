# B3058. A synchronous write that was refused lands all the same, and so twice

State: mended

**Found by.** Two testers (models), through a mount and through the C library.

**How it showed.** With `O_DSYNC` on a full store, an append of 1 MiB gave a short count and landed whole, so the job wrote its rest again. In the library, a write at the descriptor's position gave ENOSPC and moved the position. A job's own log did the same, and could not be shortened among its held lines, for as long as its lines were buffered.

**Cause.** The bytes were accepted, and the sync that followed in the same call failed.

**Mend.** No synchronous append is accepted before its commit. One whose first parts have been answered waits for room, and any other is withdrawn at any error. Once an append is committed, only its own safety is waited for, so other bytes cannot fail it. The library moves its position after the sync.

**Test.** The two cases of this number in `cases/contents/own_writers.py` that are synchronous fail on 0.3.0. The third shows that a plain append does not wait ([journal 661](661-every-byte-has-its-own-writer.md)).

**Cost.** A synchronous append that the kernel has cut waits for room if the store refuses it with no warning. It can be killed, and an `rm` of its file on that node waits behind it. A placed write whose sync fails may still land later, at its own place, as on a local disk.
