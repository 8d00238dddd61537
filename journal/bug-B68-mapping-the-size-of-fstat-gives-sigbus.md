# B68. Mapping as much of a file as `fstat` shows gives SIGBUS

State: mended

**How it showed.** With no fault, another node appended to a file. Of 868 readers that called `fstat` and mapped that much, 42 died of SIGBUS, and for 74 of 1,105 `sendfile` ended early. It took other processes that looked at the file on the reader's node.

**Found by.** A tester of clients, on real processes.

**Cause.** The kernel shows an answer to its caller, but does not keep it if another overlaps it. The mount made up for that only in files that had cached pages.

**Mend.** That of [B67](bug-B67-a-read-shows-bytes-beyond-the-kernels-size.md), before any `stat` of a file that is open for reading.

**Test.** The case of B68. Without the mend 3 of 40 files ended too soon. With it, the tester's own script had no failure in 475 mappings and 564 copies.

**Cost.** A notice for the first such `stat` after another node has added to the file. Not measured.

**Review.** Someone who did not write it saw its case fail without it and pass with it. They found that the notice makes the kernel discard the whole answer of that `fstat`. So after another node's append and `chown`, `fchmod` gave EPERM in 10 of 10 tries though `fstat` came first, and in none before the mend. Calls by path were right.
