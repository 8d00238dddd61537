# Where a mount's memory went

**Problem.** Long-lived mounts had reached 9 GB, and nobody knew why. The documents promised 320 MiB for contents. I tried each suspect by itself on the old code (`6c1af07`) and on the new machine
([entry 74](74-contents-as-a-state-machine.md)), and then a mixed load. All of it ran on the local store, on a machine with a load of 100 to 200, with Linux's `madvise` setting for huge pages.

| Suspect | Resident before | After |
|---|---|---|
| 1,000 outputs with 100 bytes at the start of their second chunk, 15 s after they were closed | 1,789 MiB | 113 MiB |
| 12 open sparse files whose extents had been read | 463 MiB | 105 MiB |
| 100,000 more files made | 29 MiB more | 38 MiB more |

**The first** was a guess that whoever starts a chunk will fill it. It reserved 4 MiB, and charged the budget only for what was written. The allocator uses huge pages, so about 2 MiB of each became resident, and stayed so.
A buffer now keeps only what it was given. **The second** was a cache of extents with a bound for each open file, and none for all of them. It now has one of 32 MiB.

**The third** is the mount's table of the inodes that the kernel knows. The kernel forgets those only when the machine is short of memory. The mount now asks it to forget the oldest beyond about 800,000 (`aaf7ad3`).
That needs Linux 6.18. The older way, invalidating names, would show open files as deleted and detach mounts. The price is that those files' cached pages go too.

## The mixed load
Three processes make files, and others stream 400 MiB, rewrite 1,000 open outputs, sync random pages and append to a log. The old code reached 8.0 GB in 200 s, so the report was easy to reproduce once the load had many outputs.

I expected the new code to stay near its budgets, and it reached 2.9 GB in four minutes. I took that for a leak. A counting allocator showed 377 MiB in use when 1,485 MiB was resident, so it was the allocator's.
My next guess was the local store's 267 threads, each with a heap of its own, but 16 threads made little difference. Huge pages did. Resident MiB, one run each:

| | About 280,000 files made | 500,000 | 850,000 or more |
|---|---|---|---|
| mimalloc, 16 threads for the store | 2,176 | | |
| mimalloc | | 2,857 | |
| **mimalloc without huge pages** | 774 and 890 | 1,355 | 1,532 |
| The C library's allocator | 654 | 931 | 978 |

**Choice.** A mount turns huge pages off for its own process (`4fe2b7e`). The run above did that through the allocator's own setting. Both of the last two rows nearly level off once the table of inodes is full: after nine minutes and over a million files they were at 1,579 (after a peak of 1,729) and 1,008.
The C library's allocator is better still, but one program is both the mount and the servers, and I did not measure what it would cost those. These runs lasted minutes. The hour of mixed load that the bound should be held to has not been run.
