# C1900. The C library aborts a program that is short of descriptors

State: mended

**Found by.** A maintainer, from a tester's lead that a first connection to Ceph might fail for want of descriptors.

**How it showed.** With none free, the first write gave a clean EIO. With 2, 5, 11 or 13 free the program was aborted, and lost whatever it had not synced. So it was in `rankfs_connect`, in 17 of 35 tries with 0 to 68 free.

**Cause.** librados throws if it cannot make its event loops, and our own threads were started with `expect`. Those for transfers started at the first large write, long after the program had opened its files.

**Mend.** `rankfs_connect` starts all our threads, after it has seen that there is room for them, and otherwise gives EMFILE or EAGAIN. Each connection to Ceph, in any process, first looks for 24 free descriptors, as it did for threads (`store/src/room.rs`). Without them the write gives EIO, takes no byte, and can be repeated.
Waiting, as for threads, was rejected: a program with one thread closes nothing until its write has returned.

Another thread can still use the room up between the look and the start. librados offers no way to hand it descriptors, so that instant cannot be closed.

**Cost.** Four more idle threads, with their descriptors, in a program that uses no large file. Each connection to Ceph opens and closes `/dev/null` 24 times. Not timed.

**Test.** The two cases of C1900. Before the mend 17 of 35 and 4 of 18 programs died.
