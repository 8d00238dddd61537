# B5. Appends by `RWF_APPEND` overwrite each other

State: a limit of FUSE

**How it showed.** Two mounts appended with `pwritev2` and synced each line. Three of six were lost.

**Cause.** The kernel gives the write its own stale size as an offset, and sends only the descriptor's flags (`fuse_write_flags`).

**Mend.** For a write at a size that the kernel may have, the mount reads the call's flags from `/proc/PID/syscall` (`mount/src/ops/writes.rs`). Those of `io_submit` it reads from the caller's memory, since the kernel runs the transfers within that call, and it tells them apart by their file and first bytes. It does so for each
such write, unless that follows uncommitted bytes of this mount at the file's end, and always once it has seen that opening use `pwritev2`.

**What is left.** An append by io_uring, or by a thread that the mount could not trace. And one that follows a plain write at the end, before that is committed, joins it in covering what others append meanwhile. Open with `O_APPEND`.

The first two cannot be mended. `generic_write_checks` turns `RWF_APPEND` into an offset, and `fuse_write_flags` sends `ki_filp->f_flags` with only `O_DSYNC` and `O_SYNC` added. So the request is, byte for byte, that of a write at that
offset, which must land there. io_uring copies an entry when it takes it, and the program may then use its place again, so the flags are only in the kernel's memory. Nor can the mount give the kernel the true size first: a write round the cache
asks for none, and a short answer ends the call (`fuse_direct_io`). Refusing every such write that meets another node's bytes would fail programs that overwrite them on purpose.

**Test.** The cases of B5. `append_by_flag_through_io_uring_overwrites` is expected to fail.

**Cost.** A read of `/proc` for each write that is looked at, which includes the first to each new file, and the first after each commit. See [B12](bug-B12-long-appends-are-torn.md).

**Tried and failed.** Looking at every write at the end. 10,000 writes of 4 KiB then took 2.4 to 4.7 s, where as many within the file took 0.6 to 0.7 s, on an overloaded machine. All it would save is appends after a plain write
that loses the other node's bytes by itself.

Reading io_uring's entries from the program's rings, which show them until their places are used again. It mended the simple case, but a ring also shows old entries, and nothing says which is the request's. A tester had a long append taken for an older, shorter one from the same buffer, and another hidden by an old write to a closed file. Both still overwrote synced bytes. The same reading brought [B79](bug-B79-a-read-overwrites-a-mapped-file.md), and all of it was taken out.

**Review.** Someone who did not write the first mend checked the proof against `fuse_direct_write_iter`. They lost another node's line to an opening that had written a heading and synced it, since only its first write was looked at, and wrote the present rule.

Another saw the case of that rule fail without it, and lost no line to a flagged append that followed a neighbour's `O_APPEND`. The look takes the process's memory lock only for a call with several buffers, and by reading alone they found
no holder of that lock that waits for the write. Beside two threads that kept mapping the file, the slowest of 516 such writes with its `fsync` took 0.12 s.
A file's first write of 100 bytes took 356 µs with the look and 173 without, and making, writing and closing the file took 8.2 and 8.1 ms. Those are medians of 1,500, in a lightly optimised build on an overloaded machine.

**Third mend, for io_uring.** The flag still cannot be seen, but the harm can be refused (`write_over_nothing`). A write by io_uring at the kernel's end is committed before it is answered, on condition that nobody has changed those bytes. If another node's bytes are there, it gives EAGAIN, and after an `fstat` it succeeds.
A hole that another node has left is simply filled. So a plain write is refused only if it begins exactly at a stale end, and would replace bytes that its node has never seen.
`appends_by_flag_through_io_uring_lose_nothing_to_a_race` kept 454 of 600 lines on two nodes before, and now keeps all on three.

It makes io_uring slow at lengthening a file without `O_APPEND`: 2.2 ms for 4 KiB from 0.39, 5.5 for 64 KiB from 0.51, and 10.5 for 1 MiB from 1.5 (one run, a debug build, a load of 30). Writes inside the size pay nothing.

**Why the rest cannot be mended.**
- *A caller that the mount cannot trace.* `fuse_write_flags` makes its flagged append and its plain `write` the same request, and `/proc` shows nothing. The rule above would therefore give EAGAIN to ordinary blocking writes, as when a job and its rerun both write an output from the start, and make all output on such a mount 6 to 11 times slower.
- *An append that follows its own node's plain, uncommitted write at the end.* That write has been accepted for its offset, and covers whatever another node appends there before its commit. Only a writer's lease would order them, and it must lapse after a second. The file is by then being overwritten with no lock.

**Fourth mend, for every unknown call.** A reviewer, a model, showed that a program of 32 bits was enough (`review/append-by-flag-of-32-bits-overwrites.py`). The rule for io_uring now holds for every write whose call is not seen to be plain, and every write at the end is looked at. Both rests above were prices, and no proofs.
A blocking call is refused with EINTR, and its repeat succeeds. Whether another node has written there is asked of the extents, since its zeros are no hole. [340](340-what-proc-does-not-prove-is-unknown.md) has the costs.

Three more cases fail on `938540b6`: `an_append_whose_flag_is_unknown_overwrites_nothing`, `an_append_by_flag_after_a_plain_write_takes_its_place_at_once` and `another_nodes_zeros_in_a_sparse_file_are_no_hole`. `a_lone_writer_is_never_refused_for_being_unknown` guards the mend.

**What a tester of that mend left standing**. An unknown caller's append by flag lands at the old end if another node has only put a hole there, and that node may then fill its region. Refusing it would fail every node that fills its own region of a shared file, which sends the same request. `an_unseen_append_by_flag_lands_in_another_nodes_hole` is expected to fail. And such an append through the cache can return a short count at a page's end, with another node's record after it.

[431](431-a-second-look-at-the-proofs.md) checks the proof.

[479](479-checking-the-proofs-about-pages.md) checks the proof.
