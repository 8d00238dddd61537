# 478. Spilling the copies of mapped pages

**Problem.** A mount keeps an *original* of each page that can be stored to, and may forget it only once the page has gone. A mapped page cannot be evicted. So a job that only read 2.5 GiB through `numpy.memmap` took its mount past 2.3 GiB ([B2400](bug-B2400-a-mapping-runs-the-mount-out-of-memory.md)).

## Options
| Option | Verdict |
|---|---|
| Drop the pages by a notice | That loses what a device is putting there (B44) |
| Keep only a hash, and read the original from the file again | On paper. It needs no disk. But once a change has passed the page, the original is gone for good, and its stores can only be failed |
| Only make the job wait | It would wait for ever: the kernel reclaims nothing on a node with memory to spare |
| Spill each page with an entry of its own | On paper. The entries would take 2% of the mapping, which is 4 GiB for 200 |
| **Spill to a nameless local file, with a bit for each page, and make the job wait if that lags** | Built |

## The design
`originals/table.rs` decides, with no clock or I/O. The newest 256 MiB stay in memory. Older ones are evicted as before, and if over 64 MiB of those gather, the oldest are spilled. Beyond 128 MiB, reads and writes of files with old pages wait, and beyond 256 MiB those of all files that are open for both.
- **Spilling does not wait for an eviction.** On old kernels that needs the file's lock, which a waiting writer has.
- **A write-back changes a spilled original in place.** It cannot wait for room, or a full disk would keep a killed job. That read and write are under the table's lock, so a slow local disk delays other writable files.
- **An original that cannot be read is not guessed.** Its write-back fails with EIO.
- **The file is opened before the mount exists,** in `$TMPDIR`, `/var/tmp`, `/tmp` or `/dev/shm`. On a node with no disk it is memory still, but bounded by that file system's size.
- A mount whose helper cannot open a file used to drop its pages. It now spills them, and that code has gone.

A window of 64 pages takes one entry. So the table is about 0.03% of a dense mapping, and at worst 2% of one with a single page in each window. That is by counting.

## Figures
With room for 16 MiB, a job that maps 900 MiB waited at 383, and went on when there was more. The mount then had 710 MiB at most, with its other caches. `bec01b4e` never waited.
The scan of 2.5 GiB took the mount to 808 MiB, and another user's writes beside it took 0.03 s at most. Those are single runs of a debug build on a busy machine.

## Tests
The table runs for 60 seeds beside a model of the kernel's pages, with evictions and batches that anything can overtake, and a disk that fills. Every write-back must find exactly its stores. `cases/mappings/spills.py` has real processes.
