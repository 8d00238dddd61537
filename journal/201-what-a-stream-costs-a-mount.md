# 201. What a stream costs a mount

**The problem.** Writing a GiB cost a mount about 3 s of processor time, and reading one 2 s. The aim for writing was 1.8 s. A file's extents were also forgotten at its `close`.

All figures are from optimised builds without link-time optimisation, on RADOS with three copies in memory and encrypted connections. Ceph, the mounts and the job shared three cores, of a machine at a load of 80 to 130.
So they are the mount's processor seconds a GiB, which varied by a fifth, and counts. Wall times were Ceph's. `rankfs bench streams` repeats most of this beside a local disk.

## Writing
A profile gave about 0.13 s each to BLAKE3 and AES-GCM, 0.33 s to librados's own encryption, 0.32 s to reading `/dev/fuse`, and 0.24 s to TCP. Those 1.15 s are the floor. Three copies took 0.35 s, and page faults 0.45 s.

| Change | Before | After | Verdict |
|---|---|---|---|
| The C library keeps librados's buffers (`M_MMAP_THRESHOLD`, `M_TRIM_THRESHOLD`) | 2.8 | 2.9 to 3.2 | A wrong guess: 98% of the faults that were left were in mimalloc's memory |
| **mimalloc purges after 10 s, and not 1 s** | 2.4 to 2.6 | 2.0 to 2.2, and 2.35 for a mount's first GiB | Kept. With 20 s it was 1.9 to 2.0 |
| **A piece knows its length,** so that a write no longer walks every buffered extent. Writes of 8 KiB | 7.9 | 4.7 | Kept. About 0.4 of the gain is the row above |

**So 1.8 s is missed.** What is left above the floor is the copies, and waking threads. The library that reads `/dev/fuse` only lends its buffer. The plain bytes must outlast the upload, so they cannot be encrypted in place. And librados's C interface copies what it is given.
Blocks are encrypted already, so the data pool's connection could go in the clear and save 0.33 s. That was not done: whoever can tamper with that connection could then delete objects.

**Cost.** The peak of a mount's memory rose from 445 to 640 MiB over four streams, and from 640 to 780 MiB in 45 s of a mixed load. [The long mixed load](76-a-mounts-memory.md) was not repeated.

## Reading
| The kernel reads ahead | A cold stream | Its trips | 1,000 random faults in a mapping (seconds in all) |
|---|---|---|---|
| 128 KiB, as before | 1.7 to 2.1 | 8,200 | 0.69 |
| 128 KiB, and the client fetches whole blocks | 1.7 | 8,200 | 0.70 |
| **512 KiB,** with that | 1.4 to 1.8 | 2,060 | 0.87 |
| 1 MiB, with that | 1.1 to 1.5 | 1,040 | 1.35 |
| 1 MiB without it | 1.8 | 1,040 | |

The kernel uses one number for both, so 512 KiB is a compromise. Only root's mounts can raise it.

| Change | Before | After |
|---|---|---|
| **Extents outlast a `close`.** Requests for reading 200 small files again, round the page cache | 200 | 0 |
| **The first 42 MiB of a file stay in the client's cache as they are written.** The mount's time for `samtools index` of a file of 63 MiB that was just sorted | 0.21 s | 0.08 s |
| **A read-only mount uses the page cache,** which [B381](bug-B381-a-read-only-mount-shows-zeros.md) had taken from it. Bytes that the mount serves for a second reading | All | None |

A warm start of Python with 151 modules made 1 to 3 requests both before and after, since the page cache had its files. Its 7,600 trips did not change. Seven or so for each file are for the opening. Saving those would take attributes that the kernel may keep, and `FOPEN_NOFLUSH` would lose the unlock at `close`.

Extents are dropped whenever a session ends, since only then can a version come to mean other contents.

## Reading again
A GiB from the cache takes 9 trips, and the mount has no part in the rest. It is still about three times slower than from ext4's large folios. FUSE has none in Linux 7.3, and nothing lets a mount ask for them. Passthrough would give them, but cannot be recalled.
An `open` asks the rank once if the node has asked nothing for a second, as close-to-open needs. The reads ask nothing.

## Linux 6.1
Under emulation, nine runs in turn, by default and with `-o async`. The aim was a ratio of 1.2. `tar -x` of 66 entries took 10.1 and 8.9 s in the median, which is 1.13.
`seq 1000000 > f` took 2.30 and 1.90 s, which is 1.21, but its runs ranged from 1.5 to 4.5 s and from 1.4 to 3.7 s. So that one is not settled.

## Review
A non-author attacked this with 210 to 212, for over 30 minutes, on three mounts and two ranks of the local store. Holders were killed and paused, directories moved and mounts stopped all the while.
10,796 whole readings after writes, truncations, holes and mapped stores on other nodes were right, through the cache and round it. So were 18,427 reads of streams that were being overwritten just ahead.
A read-only mount showed no zero in 47,902 reads beside 6,309 truncations and writes.

One thing was wrong. A sealed opening names its version without asking, so it found kept extents after its tree had gone and the file had changed. It read the sealed bytes where it should give ESTALE and, by reading the code, would give EIO once their blocks were freed.
Extents now go when their client learns of a newer version, or cannot read their blocks. `a_sealed_opening_shows_neither_an_old_writers_bytes_nor_changes_after_its_tree_has_gone` failed without that.

B240's case had stopped counting requests to the rank, so an `open` could have made any number. It now allows only the renewals of the cache lease.
