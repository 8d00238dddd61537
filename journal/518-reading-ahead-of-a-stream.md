# 518. The helper reads ahead of a stream

**Target.** One stream, written or read cold, however it is opened, at 0.6 of tmpfs's rate on the local store in memory.

**Where the time went.** On three busy cores tmpfs wrote 1.8 GB/s and read 3.15. rankfs wrote 0.92 and read 0.98, and with `O_RDWR` 0.45 and 0.55.
- The kernel reads ahead on the job's own thread. That takes the pages, waits for the mount to fill them, and only then copies them out.
- A file that is open with `O_RDWR` may be mapped, so the mount keeps an original of each page that the kernel has. It kept those page by page.

## Options
| Option | Verdict |
|---|---|
| Bypass the page cache for a stream | On paper. A second read would be cold too, and a mapping needs the cache |
| Store pages into the kernel's cache unasked | On paper. That would be a second way in, beside all the rules for pages |
| **The helper asks the kernel to read the next 16 MiB, on several threads** | Built. To those rules it is only another reader |
| **Keep originals in runs of pages** | Built |

Neither needs a flag of `INIT`.

## Figures
Seconds for 1 GiB. They are single runs of development builds, on three cores of a busy machine, which the job, the mount and the store fill.

| | Before | After |
|---|---|---|
| Read with `O_RDONLY` | 1.21 | 1.12 |
| The job's own processor time for that | 0.66 | 0.25 |
| Read with `O_RDWR` | 2.28 | 1.26 |
| Write with `O_RDWR` | 2.92 | 2.21 |

**The target is missed.** In [later runs](../docs/benchmarks.md#logs-streams-and-locked-pieces) on the same cores, reads reached 0.3 to 0.4 of tmpfs's rate, writes 0.4 to 0.5, and writes with `O_RDWR` 0.3. The helper's threads need spare cores, and no run has had those.

**What is left.** A write with `O_RDWR` goes through the page cache. The job takes each page and copies into it, which alone takes as long as on tmpfs, and then waits for the mount to copy it out. No sound way round that was found.

## Tests
`cases/contents/streams.py`.

Once, streams and strides ran right while their mount was replaced every second. Each replacement then held calls up for as much as 1.5 s, on overloaded cores. Why is not known.
