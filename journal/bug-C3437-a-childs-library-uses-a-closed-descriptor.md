# C3437. A child that closes its inherited descriptors is aborted by the C library, or loses its own data

State: open

**Found by** a tester, which is a model, on real processes of `425f5d2b`.

**How it showed.** A program used the library, disconnected and forked. The child called `closefrom(3)`, as daemons do, and was aborted in `rankfs_connect`. If it had opened sockets first, the library instead read one of those and discarded what arrived.

**Cause.** `enable_all` (`net/src/driver/threads/mod.rs`) starts tokio's driver for signals, since the workspace asks for all of tokio's features. That driver has one global pair of sockets. Each new runtime copies the old descriptor's number, and drains it. Only the place of the panic was confirmed.

**A mend to try.** Drop tokio's features `signal` and `process` from the whole workspace, since Cargo shares them, and use `signal-hook-tokio` and `async-process` in the daemons and commands. None has been built.

**Test.** `a_child_that_has_closed_its_descriptors_can_connect` and `the_library_reads_no_socket_that_such_a_child_has_opened` are expected to fail.
