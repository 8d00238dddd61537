# B46. Appends by io_uring are not in their file after `fsync`

State: mended

**How it showed.** It came with the mend of [B12](bug-B12-long-appends-are-torn.md). An event loop appended to eight logs by io_uring, waited in `read` meanwhile, and then
synced them. Another node missed from 4 to 24 of 32 appends. They were only in the mount's memory.

**Cause.** `/proc` shows a worker of io_uring, for good, in the call that its program was in when it began. The mount took that `read` of 64 KiB for the append's own call,
and held the bytes back for a rest that never came.

**Mend.** A call that shows no stack is not believed, wherever the mount looks at one (`mount/src/process.rs`).

**Test.** The case of B46.

**Cost.** None.

**Review.** Someone who did not write it made 200 appends of three sizes by io_uring. Another node saw each as soon as it had completed.
