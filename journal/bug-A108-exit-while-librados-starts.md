# A108. On RADOS, a program crashes if it exits just after its first large write

State: partly mended

**How it showed.** A program wrote 8 MiB through the C library and returned from `main`. It ended with SIGSEGV or SIGABRT, before its exit handler could sync the file.

**Cause.** The first upload connected to Ceph in the background, and `exit` destroyed librados under it. The handler that ends a connection first is registered only once that has been made.

**Mend.** A client's first `rankfs_write` waits for one attempt to connect (`capi/src/client.rs`). A read waits for its connection anyway.

**Still open.** The old race is left if that attempt fails, as in an outage of Ceph, and the program exits during a later one.

**Test.** The case `program_exits_while_librados_starts`. `program_exits_during_a_second_attempt_to_connect` is expected to fail.

**Cost.** A program that writes only small files now connects to Ceph too. That takes tens of milliseconds and a dozen threads, or 10 s once if Ceph's monitors are silent. Not measured.

**Review.** A program that had written only small files, and so now had librados running, forked twelve children. Each connected for itself, wrote a small or a large file, and exited well.
