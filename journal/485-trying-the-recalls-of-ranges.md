# 485. Trying the recalls of ranges

A model that had not written [the recalls of ranges](477-a-recall-names-ranges.md) tried them on real processes, with the local store, on Linux 7.3 and a busy machine.

**The judge.** Three nodes map one file, and a fourth maps it to read. One driver makes a change on a random node and syncs it. Every mapping must then show it at once, and so must a new opening. Meanwhile each node keeps storing to bytes of its own in the same pages, which must all be kept.
`bec01b4e` showed an old byte 15 times in 593 turns. Each run below took 30 or 50 s, and had 120 to 1,600 turns.

| Tried | Result |
|---|---|
| Stores with `msync`, `fsync` or `close`; `pwrite` with those, `fdatasync` or `O_SYNC`; both under a lock on another file | Held |
| Punched holes, growth, truncations of the tail, writes of 3 MiB, stores to many pages at once | Held |
| Beside appenders, truncators, new mappings of both kinds, and `POSIX_FADV_DONTNEED` | Held |
| Pauses of up to 2.5 s, handovers, killed holders, pins, renames and links across ranks | Held. The longest call took as long as the pause |
| Six nodes that each sync their own bytes of one page | All 1,915 were kept, and the longest took 0.2 s |
| A mapping of 420 MiB, with both nodes' bytes in its old pages, through a punch and a truncation | Held |
| `pwrite` and then `syncfs` | **Another node loaded the old byte,** 4 times in 476. It did not wait for the pages that a change had passed, as `fsync` does ([B2402](bug-B2402-syncfs-does-not-wait-for-passed-pages.md)) |

**The changed tests.** Three cases are no longer expected to fail, and one has another bug's number. The stalled append may now come wholly after the other node's byte, where the kernel does not cut it. Where it does, the case still requires its first part to be there first. So all are as strict.

**Not tried:** RADOS, older kernels, a full `TMPDIR`, the C library as the writer, and other users.
