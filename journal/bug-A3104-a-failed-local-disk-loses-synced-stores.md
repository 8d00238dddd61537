# A3104. A write that the local disk drops loses synced stores

State: mended

**Found by.** A tester (a model), on one node at its limits.

**How it showed.** `TMPDIR` was XFS on a thin volume that was full for a moment. A job cleared 1 MiB of a large mapping. `msync`, `fsync` and `close` succeeded, and every byte kept its old value.

**Cause.** The spill was neither synced nor verified. It read as zeros, so a store of zeros looked like none.

**Mend.** An original leaves memory only once the spill has been synced, and its checksum stays in memory. A mismatch is a [reported loss](bug-A3103-a-write-back-fails-in-silence.md). See [671](671-trusting-the-local-disk.md).

**Test.** `stores_outlast_writes_that_the_local_disk_has_dropped`, which lost 1,048,576 stores on 0.3.0, and `an_original_that_the_disk_has_changed_is_never_believed`. The tester's script makes room only once its job has read the whole mapping. That job now waits for the room, so the first case replaces the script.

**Cost.** Beyond 384 MiB, a writable mapping is read no faster than the local disk writes. Each spilled page takes 4 bytes of memory.
