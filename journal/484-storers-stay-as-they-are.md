# 484. A silent storer is still passed, and not evicted

**Problem.** A node whose pages can be stored to is waited for until it has been silent for 45 s, and after a takeover only for a moment ([341](341-no-change-goes-past-a-silent-storer.md)). It is then passed, and a store of the old value is lost ([B24](bug-B24-a-store-of-a-stale-value-is-lost.md)).
The rule that mended [programs](482-programs-are-hidden-locks.md) would make that a hidden lock too. It has two conditions: only a lock that is in use may need an eviction, and a dead node may delay others only where it does today.

**Decision.** Storers stay as they are, since no design that was found meets either condition.

## Why
- **Use cannot be seen.** FUSE tells of no `mmap`, and of no store. A mount knows only that a file is open for reading and writing and has cached pages, which a plain `read` causes too. So "in use" would include every SQLite or HDF5 file that has been read.
- **The gap after a takeover is the wait itself.** A successor can close it only by waiting for a silent node that may store, until its eviction. Today it waits about 2 s.

| Option | Result |
|---|---|
| A lock at each `O_RDWR` opening | An earlier try, whose code was lost. Open, read and close took 5.5 ms against 0.9. An idle node was evicted, and after a takeover a write waited 46 s |
| No row, and an eviction where today's timer ends ([the patch](484-evicting-storers.patch)) | Built. See below |
| `O_RDWR` openings go round the cache, so that a fill means a mapping | On paper. It would spare nodes that only read. But each `read` of a database becomes a trip out of the kernel, a job that only loads from `numpy.memmap` is still evicted, and the wait after a takeover is the same |
| Fail the write-back of a page that was stale | Tried before (B24). It fails nodes that lose nothing |

One run each, with the node's mount paused, on a busy machine:

| | Today | With the patch |
|---|---|---|
| It has mapped the file, and stores the old value | The writer waits 45 s. The store is lost, and `msync` succeeds | The same |
| It has only read the file, and holds a lock on another | The writer waits 45 s, and the node goes on | The writer waits 45 s, and the node stops |
| It has only read the file, and the holder is killed too | The writer waits 2 s | The same, so that gap stays |

**A wrong guess** was that the eviction alone would report the loss. A node stops only for what it knows that it has lost. It would have to stop for each such open file, mapped or not, which makes the second row worse.

What would change this is a request from the kernel at a mapping's first store, as Lustre has.
