# A3112. A direct write by io_uring lands in the wrong place

State: mended

**Found by.** A tester (a model), on Linux 6.1 and 6.12 under emulation.

**How it showed.** A program wrote 8 MiB at a time by io_uring and `O_DIRECT`, and met its quota. The write gave its whole count and `fsync` succeeded, but its later parts lay on top of its first.

**Cause.** For an opening that goes round the cache, those kernels do not move an asynchronous call's position. After a short count, io_uring goes on with the rest of the buffer at the old one.

**Mend.** Before Linux 7.3, a file that is opened with `O_DIRECT` takes the kernel's other path. Where it cannot, the mount fails the retry, so that the program gets the short count. See [672](672-a-rings-position.md).

**Test.** `a_rings_write_that_meets_a_quota_leaves_each_part_in_its_place` and `a_rings_direct_writes_move_their_descriptor`, which `scripts/test-old-kernel` runs. Both fail with 0.3.0 on 6.1, and now pass on 6.1 and 6.12.

**Cost.** From Linux 6.6 to 7.2, a reader with `O_DIRECT` holds a lease on pages, as on 6.1.

**What is left.** If `fcntl` sets `O_DIRECT` on a descriptor with `O_WRONLY`, io_uring's writes at the descriptor's own position still do not move that. No kernel between 6.12 and 7.3 was run.
