# B77. After an append beside an `open` with `O_TRUNC`, `sendfile` finds the file empty

State: mended

**How it showed.** With no fault, both calls had returned, and the descriptor that truncated was unused. `read` gave 5,000 bytes and `sendfile` none, for 31 of 191 files.

**Found by.** A tester of the mends, on real processes.

**Cause.** The kernel sets its size to zero some time after the answer to that `open`. The mend of [B67](bug-B67-a-read-shows-bytes-beyond-the-kernels-size.md) counted on the size that the append had given it.

**Mend.** Until that `open` has surely returned, the kernel's size counts as perhaps zero (`may_end_before` in `mount/src/kernel/sizes.rs`).

**Test.** The case of B77, which failed without the mend.

**Cost.** Until the descriptor that truncated is first used or closed, each `read` and `stat` of the file takes a notice or a trip to the helper.

**Review.** Its case fails without the mend, and passed nine times with it. The first tester's script had no wrong answer in 1,129 files. Beside an unused descriptor that had truncated, `fstat` took 1 ms where it had taken 0.04. And at `8f45713` each `ftruncate` that lengthened the file, with its last page dirty, waited a second.
