# B71. A write through the cache is undone by a store to another byte

State: mended

**How it showed.** On one node, with no fault, a program with a ring wrote 8 bytes. One neighbour kept opening the file, and another stored to a different byte of the page. Of 1,403 writes, 16 were missing from their writer's next read, and 3
from the file after `fsync`.

**Found by.** A tester of clients, on real processes.

**Cause.** The kernel copies a write into its page, unlocks that, and then sends the request. The `open` dropped the page, and it was read again before the mount had the bytes. The mount then put them into the original of a page that lacked them
([B2](bug-B2-write-back-commits-whole-pages.md)), so the old bytes passed for stores.

**Mend.** Before it answers such a write, the mount drops those of its pages that have been read since the write before (`mount/src/kernel/cached_writes.rs`). A page that was read after the request came is dropped for certain. One that was read earlier may have
gone since, and then the write has it locked until the answer. So the mount stops waiting for that drop once its thread has slept for 15 ms, and the drop ends by itself. A page that was read again just before the request came, and whose
drop then waits so long for a write-back or a read, can still show the old bytes for a moment. That has not been seen.

**Test.** The cases of B71. Without the mend 23 of 600 writes were not shown or not kept. The one with a page that has gone only guards the mend, and passed before it.

**Cost.** A program that goes through the cache has a page read again after it has read and then written it. If the page was dropped in between, the write takes 15 ms longer.

**Review.** Someone who did not write it saw the first case fail without it and both pass with it. Cached writes beside stores and write-backs to the same page lost nothing in over 100 growing files, and none hung. A cached append in that place can still harm another node's: see [B87](bug-B87-a-program-with-a-ring-tears-its-appends.md).
