# A108. On RADOS, a program crashes if it exits just after its first large write

State: mended, unless a thread other than the main one exits

**How it showed.** A program wrote 8 MiB through the C library and returned from `main`. It ended with SIGSEGV or SIGABRT, before its exit handler could sync the file.

**Cause.** The first upload connected to Ceph in the background, and `exit` destroyed librados under it. The handler that ends a connection first is registered only once that has been made.

**Mend.** A client's first `rankfs_write` waits for one attempt to connect (`capi/src/client.rs`). A read waits for its connection anyway.
If that attempt fails, as in an outage of Ceph, later ones are made in the background. `exit` destroys its thread's variables before it runs any handler, so one of the main thread's waits for the attempt that is under way, or makes a last one.
If that fails too, no more are allowed (`capi/src/threads.rs`, and `finish_connecting` in `store/src/rados`).

**What that left.** After a failed attempt the race is left if another thread calls `exit`, or if the main thread has never called the library. Another thread's variables also end when only that thread does, so their end says nothing.
An exit handler cannot do it: librados registers its own during the attempt, and those run first.

**Test.** The cases `program_exits_while_librados_starts`, `program_exits_during_a_second_attempt_to_connect` and `program_exits_as_cephs_monitor_comes_back`. Without the second mend, the last two crashed in all three tries. `another_thread_exits_during_a_second_attempt_to_connect` was expected to fail.

**Cost.** A program that writes only small files now connects to Ceph too. That takes tens of milliseconds and a dozen threads, or 10 s once if Ceph's monitors are silent. A program that has never reached Ceph can wait for two more attempts as it exits. Not measured.

**Review.** A program that had written only small files, and so now had librados running, forked twelve children. Each connected for itself, wrote a small or a large file, and exited well.

**Review.** Of the second mend, on RADOS. Both cases crashed the old program in all three tries, and passed on the new. A program that exited while Ceph's monitor stayed silent ended after 20 s, and its handler's `rankfs_fsync` gave EIO. Its writes were lost, though the monitor came back 35 s later. The old program crashed there.

**Final mend.** `rankfs_write` accepts no byte until the data pool is connected. It waits through an outage, and gives EIO if the pool is not set up for the client. So no upload ever connects in the background,
and `finish_connecting` and the main thread's variable are deleted. The open case passes. In `program_exits_as_cephs_monitor_comes_back` the monitor now comes back by a timer, since the write that used to precede that waits for it.
The price: a program that writes only small files can no longer do so while Ceph is out of its reach. A `rankfs_statfs` that times out still leaves an attempt running, with no bytes at stake.

**The limit.** A program can still exit while *another* of its threads is within that first write. A tester's did so within 0.3 s of starting four writers, and died of SIGSEGV or SIGABRT in 5 of 70 runs of `bec01b4e`, and in 7 of 70 since. No byte had been accepted. The header now says so.

**A mend for that limit.** The main thread has a variable again, whose end is the only sign of `exit` that comes before the handlers of librados. It waits for an attempt that is under way, and bars new ones, whose transfers then go by the helper ([C2342](bug-C2342-a-first-write-from-exits-flush-hangs.md)).
The variable is made when the library is loaded, so that thread need never have called it. `a_program_can_exit_during_another_threads_first_write` lost 20 of 24 programs on `968c2e3c`, and none now.

**For other threads' exits** the library also registers a handler that waits, as soon as librados has been loaded. That took the case below from 21 deaths in 24 to 1. It is no whole mend: librados makes more statics as it goes on, and under load a tester, which was a model, still crashed 57 of 300.
For a while `rankfs_connect` started librados, which [was undone](bug-H1520-a-revoked-monitor-is-trusted.md) for that reason. The cases still hide Ceph's configuration during that call, so that they would stage a first write either way.

**What is left.** A thread other than the main one calls `exit` while a third is starting librados. Its variables also end when only it does, and glibc says nothing else before it runs the handlers. To make every ending thread wait would hold up `pthread_join` for 10 s in an outage, and would still not bar an attempt that begins just after.
`but_not_from_a_thread_other_than_the_main_one` is expected to fail.
