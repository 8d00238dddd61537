# B3113. A direct read by io_uring gives bytes past the end

State: mended

**Found by.** A tester (a model), on Linux 6.1 and 6.12 under emulation.

**How it showed.** The last read of a file of 10,000 bytes gave 4,096 for 1,808: the tail, over and over.

**Cause.** That of [A3112](bug-A3112-a-rings-write-lands-in-the-wrong-place.md). The end of the file makes the count short.

**Mend.** The same.

**Test.** `a_ring_reads_nothing_past_the_end`, which `scripts/test-old-kernel` runs. It fails with 0.3.0 on 6.1, and now passes on 6.1 and 6.12.
