# G9. At their limit of threads, idle servers abort

State: mended

**How it showed.** With their user at its limit on threads, servers died saying that the OS could not spawn a worker.

**Cause.** The store's pools let idle threads end. A tokio pool that has none and cannot start one panics. Other pools were started only on first use.

**Mend.** The store's pools start with a thread and keep those that they gain. A daemon starts its pools when it starts. A look-up of a name, the end of a connection to Ceph and a mount's supervisor do without a thread that they cannot have.

librados aborts if it cannot start a thread, so before each new connection the process tries whether it can start 24, and otherwise waits as in an outage.

Another process may take that room in the moment between. So the program also has a `pthread_create` of its own, which has a library wait until there is room (`rankfs/src/threads.rs`). Programs that use the C library have only the trial.

**Test.** The cases `thread_limit_kills_the_servers`, `thread_limit_and_an_outage_kill_the_servers` and `room_for_threads_goes_just_after_it_was_tried`.

**Cost.** A process on the local store keeps up to 96 idle threads after a burst. A mount starts its threads for heavy jobs at once. Memory was not measured.

**Review.** With the OSDs silent for 30 s at the limit, every server tried a new connection, and all four aborted. The trial of threads and the second case came of that. The program's own `pthread_create` came after this review.

**Review.** Of the program's own `pthread_create`. The third case passed. `librankfs.so` and the simulator do not have the symbol. In a small program built with thin LTO it was still exported, and Rust's own threads were refused at once.
By reading, a new connection to Ceph waits for as long as the limit lasts and logs nothing, while the old one stays in use. A mount at the limit showed [G36](bug-G36-a-call-hangs-after-the-limit-on-threads.md) and [G37](bug-G37-a-large-read-kills-a-mount-at-the-limit-on-threads.md).
