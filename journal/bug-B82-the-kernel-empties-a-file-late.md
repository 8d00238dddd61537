# B82. An `open` with `O_TRUNC` cuts off what a neighbour has mapped since the truncation

State: open

**How it showed.** With no fault and no lock, one job opened a file with `O_TRUNC`. Before that returned, another on its node saw that the file was empty, lengthened it, and stored through a mapping. It mostly got SIGBUS.
In 1 of 150 tries of [B76](bug-B76-new-stores-are-thrown-away.md)'s case the store was lost though `msync` succeeded, both before B69 was mended and now.

**Found by.** A tester of the mends, and the author of [B80](bug-B80-a-lengthening-brings-old-pages-back.md)'s mend, on real processes.

**Cause.** The mount empties the file as a part of the `open`, for which the kernel does not take the file's lock. Some time after the answer the kernel sets its size to zero and throws the pages away, dirty or not, and asks nothing.

**Mend.** None was tried. Without `FUSE_ATOMIC_O_TRUNC` the kernel would send a truncation of its own under that lock, which should also replace the mends of B69, B76, B77 and B80. That changes every such `open`, and there was no time to test it.
Take a lock before emptying a file that others map.

**Test.** The case of B82 is expected to fail. Those of B76 and B80 now and then fail by it too.

**Cost.** None.
