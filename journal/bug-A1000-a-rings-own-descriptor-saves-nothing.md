# A1000. What io_uring writes by a direct descriptor is not saved by its close

State: mended

**How it showed.** A job wrote `out` by a ring's own descriptor, closed it and removed `in`. Its mount was killed, and `out` was 8 MiB of zeros. With no fault, another node read wrong bytes just after such jobs had exited.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/io-urings-close-saves-nothing.py`.

**Cause.** The kernel sends no FLUSH for such a descriptor, only a RELEASE that nobody waits for.

**Mend.** A write is left in the buffers only if a `close` is sure to come: its opening was seen to be made by `open` and has had no close yet, or the write is seen to be a system call on a descriptor. Any other is committed before it is answered (`mount/src/ops/writes.rs`, [340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `a_write_by_a_rings_own_descriptor_needs_no_close`, which fails on `938540b6`.

**Cost.** A commit for each such write, and so for every write of a caller that the mount cannot trace. [340](340-what-proc-does-not-prove-is-unknown.md) has the figures.
