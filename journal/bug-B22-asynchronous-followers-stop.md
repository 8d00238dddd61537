# B22. An asynchronous reader stops at the old end of a file

State: mended

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A program that follows another node's log by `io_submit` or io_uring got
nothing new until something on its node opened, locked or `stat`ed the file.

**Cause.** On an opening that goes round the cache, the kernel ends such a read at its own size, with no request. Through the cache it asks first.

**Mend.** A program that has a ring when it opens a file reads through the cache, as for [B21](bug-B21-a-read-into-a-mapping-is-lost.md). For any other opening, the mount
renews the size each second once it has seen a ring in the opener, at which it looks each second, or in a thread that reads to the end (`mount/src/ops/refresh.rs`). Other
clients stay idle.

**What is left.** A ring goes unnoticed if it lies in the program's own memory (`IORING_SETUP_NO_MMAP`), or if the opening thread never has one and no read has yet
reached the end. Then new bytes show only after an `open`, a lock or a `stat`, which is all that is promised.

**Test.** The two cases of B22, which use `io_submit`.

**Cost.** A read of `/proc/PID/statm` each second for each thread that has opened a file which is still open for reading, and for each read that reaches the end. Up to a
request a second for each opening that is followed. Not measured.

**Review.** Someone who did not write it followed a log by io_uring, in a child that had inherited the descriptor and had a ring only during each read, while another node emptied and refilled the file. The child got the new bytes.

**That rest has gone,** by reading: the mount now follows the size of every opening that reads round the cache, and looks for no ring.
