# B5. Appends by `RWF_APPEND` overwrite each other

State: partly mended

**How it showed.** Two mounts appended with `pwritev2` and synced each line. Three of six were lost.

**Cause.** The kernel gives the write its own stale size as an offset, and sends only the descriptor's flags (`fuse_write_flags`).

**Mend.** For a write at a size that the kernel may have, the mount reads the call's flags from `/proc/PID/syscall` (`mount/src/ops/writes.rs`). Those of `io_submit` it reads from the caller's memory, since the kernel runs the transfers within that call, and it tells them apart by their file and first bytes. It does so for each
such write, unless that follows uncommitted bytes of this mount at the file's end, and always once it has seen that opening use `pwritev2`.

io_uring copies an entry when it takes it, but the ring goes on showing it until the program uses its place again. So the mount reads the rings too (`mount/src/process/rings.rs`). It believes an entry with the flag if that has the request's
file, length and first bytes, and no entry without the flag could be the request's.

**What is left.** An append by a thread that the mount could not trace. One by io_uring whose entry or list of buffers has been written over by the time it runs, or whose ring `/proc` cannot read. And one that follows a plain write at the end, before that is committed, joins it in covering what others append meanwhile. Open with `O_APPEND`.

An append that the mount cannot see cannot be mended. `generic_write_checks` turns `RWF_APPEND` into an offset, and `fuse_write_flags` sends `ki_filp->f_flags` with only `O_DSYNC` and `O_SYNC` added. So the request is, byte for byte, that of a write at that
offset, which must land there. Nor can the mount give the kernel the true size first: a write round the cache
asks for none, and a short answer ends the call (`fuse_direct_io`). Refusing every such write that meets another node's bytes would fail programs that overwrite them on purpose.

**Test.** The cases of B5. The two that append by io_uring failed before the mount read rings. The one with an old entry only guards that mend. `an_unseen_append_by_flag_overwrites` is expected to fail.

**Cost.** A read of `/proc` for each write that is looked at, which includes the first to each new file, and the first after each commit. For io_uring it reads the program's mappings and rings, which has not been measured. See [B12](bug-B12-long-appends-are-torn.md).

**Tried and failed.** Looking at every write at the end. 10,000 writes of 4 KiB then took 2.4 to 4.7 s, where as many within the file took 0.6 to 0.7 s, on an overloaded machine. All it would save is appends after a plain write
that loses the other node's bytes by itself.

**Review.** Someone who did not write the first mend checked the proof against `fuse_direct_write_iter`. They lost another node's line to an opening that had written a heading and synced it, since only its first write was looked at, and wrote the present rule.

Another saw the case of that rule fail without it, and lost no line to a flagged append that followed a neighbour's `O_APPEND`. The look takes the process's memory lock only for a call with several buffers, and by reading alone they found
no holder of that lock that waits for the write. Beside two threads that kept mapping the file, the slowest of 516 such writes with its `fsync` took 0.12 s.
A file's first write of 100 bytes took 356 µs with the look and 173 without, and making, writing and closing the file took 8.2 and 8.1 ms. Those are medians of 1,500, in a lightly optimised build on an overloaded machine.
