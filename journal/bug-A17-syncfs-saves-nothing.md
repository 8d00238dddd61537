# A17. `sync` and `syncfs` succeed and save nothing

State: mended

**How it showed.** A job wrote 100,000 bytes, `syncfs` returned 0, and the node died. The file was empty.

**Cause.** Up to Linux 7.3 at least, the kernel sends SYNCFS to no ordinary FUSE mount.

**Mend.** Root's writable mounts now have the type `fuseblk`, which does get it: see [A14](bug-A14-umount-does-not-wait.md). That was tried only on Linux 7.3, and kernels before 6.18 may not send it.
`sync` cannot return an error, so a loss that it meets stays on record for the next `syncfs` or `fsync`.
Before 6.18 the mount hears of both calls through [a dirty page of its loop device](197-a-tripwire-for-syncfs.md).
A mount with no loop device makes each change and each `write` safe before it returns, so there is nothing left to save. `-o async` turns that off.

**What that left.** On such a mount, `syncfs` does not wait for stores through a shared mapping that is still mapped. Call `msync`. The mount cannot mend that: it first hears of a store when the page is written back, and `sync_inodes_sb` in Linux's `fs/fs-writeback.c`
only starts that and returns, for a file system with `SB_I_NO_DATA_INTEGRITY`, as FUSE is. The one way round is to refuse shared mappings that can be written, which would stop SQLite's WAL and much else.

Other ways round were looked for in the kernel's source, and none was found. `FUSE_HAS_SYNCFS`, which the mount asks for, is newer than Linux 7.3 and only for servers with `CAP_SYS_ADMIN`. The only other request that `syncfs` waits for is that for a dirty inode's times, and inodes are dirty only with the kernel's write-back cache, which would break sizes across nodes.
Read again in 6.12: `fuse_sync_fs` returns at once without `fc->sync_fs`, which only virtiofs sets there, and `fuse_iget` gives every inode `S_NOCMTIME` without that cache. Refusing the mappings would break programs that the first release's documents allow, to guard a call that POSIX does not offer for them.

**Test.** `umount_and_syncfs_wait_for_a_rank_that_is_down`, in `mount/unmounts.rs`, and the cases of A17.

**Cost.** A plain `sync` on the machine now waits while a rank that has the mount's changes is down, as it does for NFS. For the mounts that wait at each change, see A14.

**Review.** The original case passes. With every daemon dead, `syncfs` of an idle mount does not wait. On root's mount it also waits for a store through a mapping.
A later reading found that `sync` could miss such stores there too: [A102](bug-A102-sync-misses-mapped-stores.md).

**Such a mount now refuses the mappings.** It sends every opening that can write round the cache, and does not ask for `FUSE_DIRECT_IO_ALLOW_MMAP`, so `fuse_file_mmap` gives ENODEV for `MAP_SHARED`. It says so as it starts. `-o mmap` and `-o async` allow them.

| Way | Why, or why not |
|---|---|
| Refuse to mount without an option | It stops every program on every ordinary user's mount, the README's first command too. Everybody would give the option, and be where they were |
| Block the kernel's flusher, for which `syncfs` does wait, on a locked dirty page | Not built. The mount would have to keep a thread asleep in the kernel for good, and a slip would hang each `sync` on the machine |
| **Refuse only shared mappings of descriptors that can write** | Chosen. Programs that load code, map their input or fall back to `write` go on working |

`syncfs_without_a_loop_device_misses_mapped_stores` lost its store before, and now demands the refusal.
The cost: SQLite's WAL, LMDB and `numpy.memmap` need the option there. Reads through `O_RDWR` get no page cache, and `O_RDONLY` openings behave as before Linux 6.6. Not measured. Root's mounts on a machine with loop devices are unchanged.

A tester, which is a model, found SQLite's error less clear than ENODEV: `pragma journal_mode=wal` succeeds, and the database then gives "disk I/O error" on that mount, also for switching back.
