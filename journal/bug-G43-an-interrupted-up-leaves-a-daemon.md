# G43. An interrupted `up` leaves a daemon that no command knows of

State: mended

**How it showed.** `rankfs up` was interrupted. The next one failed with "Address already in use", and `down` did not help.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A daemon was started first and recorded afterwards. If `up` died in between, or could not write the record, the daemon ran on with its port.

**Mend.** The process begins as a shell that waits for a line on a pipe, and then becomes the daemon under the same id. `up` sends that line once the record is written. If `up` dies first, the pipe closes and the shell exits.
A daemon that wrote its own record would have raced with the next `up`. This covers monitors and servers, and not the daemons of the cluster's own Ceph.

**Test.** The case `interrupted_up_leaves_an_unrecorded_daemon`, which fails without the mend.

**Cost.** `up` needs `/bin/sh`, and runs it once for each daemon.

**Review.** Its case fails on the old program, and passed ten times. `up` was interrupted or killed 336 times within its first 20 ms. No process outlived the next `down`, and each `up` that was tried afterwards worked. On the old program one failed in the eighth round.
