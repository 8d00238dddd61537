# B78. A follower's `read` waits while a neighbour computes

State: mended

**How it showed.** It came with the mend of [B67](bug-B67-a-read-shows-bytes-beyond-the-kernels-size.md). A neighbour set a log's times and then computed for half a second, again and again. A follower made 12 reads in 5 s, where it had made 1,043.

**Found by.** A tester of the mends, on real processes.

**Cause.** A change of attributes kept the file's turn for sizes ([B25](bug-B25-the-kernel-zeroes-a-pages-tail.md)) for as long as its thread was running, and a read now needs that turn.

**Mend.** The turn ends once the thread has had two ticks of a processor.

**Test.** The case of B78, which failed without the mend.

**Cost.** None.

**Review.** Its case fails just before the mend, and made 1,277 reads with it. The cases of B25, whose turn this shortens, ended as they are expected to.
