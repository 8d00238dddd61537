# B72. A file's first store, beside an `open`, turns another node's bytes into zeros

State: mended

**How it showed.** With no fault, another node wrote after a job's mapped header, and synced. The job made its first store just as a neighbour opened the file. The other node's bytes became zeros in 34 of 1,277 files.

**Found by.** A tester of clients, on real processes.

**Cause.** The `open` had the helper give the kernel the larger size. The rules of [B25](bug-B25-the-kernel-zeroes-a-pages-tail.md) applied only to a file that had pages, and the first was read just after that answer. The kernel then put zeros over it from its old size on.

**Mend.** That of [B70](bug-B70-lengthening-zeroes-anothers-bytes.md), for any file that is open for reading and writing: the kernel has the larger size before the answer to a touch, a `chmod` or the like, or a look-up.

**Test.** The case of B72. Without the mend 6 of 400 files were spoilt. The tester's own script now had none in 967.

**Cost.** A notice for the first such call after another node has added to the file. Not measured.

**Review.** Someone who did not write it saw its case fail without it and pass with it. The random loads of [B70](bug-B70-lengthening-zeroes-anothers-bytes.md) had neighbours that opened, linked and changed the mode of each new file, and showed no wrong byte.
