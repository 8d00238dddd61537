# B82. An `open` with `O_TRUNC` cuts off what a neighbour has mapped since the truncation

State: mended

**How it showed.** With no fault and no lock, one job opened a file with `O_TRUNC`. Before that returned, another on its node saw that the file was empty, lengthened it, and stored through a mapping. It mostly got SIGBUS.
In 1 of 150 tries of [B76](bug-B76-new-stores-are-thrown-away.md)'s case the store was lost though `msync` succeeded, both before B69 was mended and now. A tester's script with the same steps lost 9 of 240 now, and none of 120 before. There the `open` was over sooner, but 1 of the 120 had old bytes back.

**Found by.** A tester of the mends, and the author of [B80](bug-B80-a-lengthening-brings-old-pages-back.md)'s mend, on real processes.

**Cause.** The mount emptied the file as a part of the `open`, for which the kernel does not take the file's lock. Some time after the answer the kernel sets its size to zero and throws the pages away, dirty or not, and asks nothing.

**Mend.** The mount no longer asks for `FUSE_ATOMIC_O_TRUNC` (`mount/src/filesystem.rs`). The kernel then sends a truncation of its own after the `open`, under the file's lock and with write-backs held back, as for `ftruncate`.
All that the mends of B69, B76, B77, B80 and B81 had added about a file that is being emptied is gone.
Holding a write back until the `open` has returned was considered first, and cannot work: the write has the file's lock, which that `open` takes before it ends.

**Test.** The case of B82, in which every store got SIGBUS before.

**Cost.** One more trip out of the kernel for each `open` that truncates an existing file. The rank gets no more requests than before, since the truncation still counts as the beginning of its job's openings.
