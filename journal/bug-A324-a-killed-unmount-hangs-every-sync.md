# A324. A mount that is killed during its unmount hangs every `sync` on the machine

State: mended

**How it showed.** On Linux 6.1 and 6.12, the ranks were down, and a `sync` and an `umount` waited for an unsafe change. The mount's process was killed, as the manual advises. It never ended, and nor did `sync`.

**Cause.** At its end the mount called `fsync` on its loop device, to leave [the tripwire's page](197-a-tripwire-for-syncfs.md) clean. That waits, unkillably, for a write that another of its own threads answers.
The kill ended only that other thread. The first kept the connection open, so the kernel never failed the write.

**Mend.** The mount only begins the write, by `posix_fadvise`, and sleeps until it has seen it. It does not even begin while an earlier write is unanswered, since a waiting `sync` then holds the page's lock.

**Test.** `a_mount_can_be_killed_while_a_sync_and_its_unmount_wait`. On 6.1 it hung before.

**Cost.** An unmount on those kernels sleeps for at least 10 ms.
