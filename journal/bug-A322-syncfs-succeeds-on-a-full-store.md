# A322. Overlapping calls of `syncfs` succeed on a full store

State: mended

**How it showed.** On Linux 6.12, with 3 MiB held for a full store, five threads called `syncfs`. 18 of 40 calls succeeded. Once there was room and the bytes were safe, the next call gave EIO.

**Cause.** Before 6.18 a mount fails `syncfs` by failing a write of its loop device. The kernel keeps that error as one bit, which the first caller to look takes. The others that waited for the same write succeed.
If the write was the kernel's own, the bit stays for whoever comes next.

**Mend.** The write is not failed for a full store, but answered once there is room. Failing it only while a single caller waits was not built: callers can be counted only through `/proc`, and one that arrives just after the count can still take the bit.

**Test.** `no_syncfs_succeeds_while_bytes_wait_for_room`, on 6.1 and 6.12.

**Cost.** On those kernels `sync`, `syncfs` and `umount` wait, and cannot be killed, while the mount holds bytes for a full store. A script that would have made room after its `sync` needs somebody else to.
