# B22. An asynchronous reader stops at the old end of a file

State: open

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A program that follows another node's log by `io_submit` or io_uring gets
nothing new until something on its node opens, locks or `stat`s the file.

**Cause.** On an opening that goes round the cache, the kernel ends such a read at its own size, with no request. Through the cache it asked first.

**Mend.** None yet. The mount could renew the size of every file that is open for reading each second, but then no client with an open file would be idle. The zeros were
worse, since an `open` or a lock is all that is promised to show new bytes. Call `fstat` before each read.

**Test.** The case of B22, which is expected to fail.

**Cost.** None.
