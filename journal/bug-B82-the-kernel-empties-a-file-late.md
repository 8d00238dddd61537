# B82. An `open` with `O_TRUNC` cuts off what a neighbour has mapped since the truncation

State: open

**How it showed.** With no fault and no lock, one job opened a file with `O_TRUNC`. Before that returned, another on its node saw that the file was empty, lengthened it, and stored through a mapping. It mostly got SIGBUS.
In 1 of 150 tries of [B76](bug-B76-new-stores-are-thrown-away.md)'s case the store was lost though `msync` succeeded, both before B69 was mended and now. A tester's script with the same steps lost 9 of 240 now, and none of 120 before. There the `open` was over sooner, but 1 of the 120 had old bytes back.

**Found by.** A tester of the mends, and the author of [B80](bug-B80-a-lengthening-brings-old-pages-back.md)'s mend, on real processes.

**Cause.** The mount empties the file as a part of the `open`, for which the kernel does not take the file's lock. Some time after the answer the kernel sets its size to zero and throws the pages away, dirty or not, and asks nothing.

**Mend.** One is known, and was tried but not kept. Without `FUSE_ATOMIC_O_TRUNC` (`mount/src/filesystem.rs`) the kernel sends a truncation of its own, under that lock. Then this case and those of B69, B76, B77 and B80 passed, with every store kept, and so did
120 of 120 tries of the tester's script. But the mount then no longer knows that an opening empties its file, so it counts one with `O_RDWR` as a reader, and every such `open` takes another trip. A run of the cases of losses and evictions with it
did not finish: 84 passed, and A102's, which must run alone and did not, got stuck in `sync`. So the change is too little tested. Holding a write back until the `open` has returned cannot work: the write has the file's lock, which that `open` takes before it ends.
Take a lock before emptying a file that others map.

**Test.** The case of B82 is expected to fail. Those of B76 and B80 now and then fail by it too.

**Cost.** None.
