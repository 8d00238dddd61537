# 400. The timers of the page cache

A review listed the places where the mount goes on after a timer as if it had an answer. These are those of `mount/src/kernel/pages`. Most end a circle: a request holds one of the kernel's locks, and waits for the helper, which needs that lock.

| Timer | Now |
|---|---|
| A call has changed the kernel's size after 1 s (two places) | Gone. Only a later request by its thread, or one under the file's lock, shows that |
| Pages are dropped if the helper has not written them back in 1 s | It waits 30 s without progress, and a sync waits for good. The drop still writes them back, so only [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md) can come of it |
| A truncation waits 50 ms for its sweep | It waits for the end, unless the file can have a dirty page, which goes only after the answer. The padding then stays on record |
| A short read waits for 500 or 15,000 looks | It fails the read, and logs that ([B1601](bug-B1601-a-read-hangs-beside-two-truncations.md), [B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md)) |
| A read waits 50 ms for a larger size | Harmless: it ends at the old size, and its padding is swept before that grows |
| 30 s for the helper to start (two places) | Harmless: it only comes before another wait |
| 1 s for the fence, a touch or a look-up, at a `stat`, an `open` or a lock (six places) | The mount keeps its bounds on the kernel's size wide. So a write within them counts as a possible append, and a short read waits for the size by itself. A seek did not, and [now does](bug-C2050-a-seek-finds-an-old-end.md) |
| 1 s for the bulk write-back | Harmless: the pages come one by one |
| A grace period ends after 1 s | Only on a kernel that counts no thread's time |
| A notice has acted once it has slept through three looks; a reader holds a page for 50 ms | **Stays a guess.** The kernel does not say what a notice waits for |
| 1 s for a look-up's cut | **Stays.** The cut waits for a page that the caller holds. It is part of B380 |
| 1 s for an append's end | **Stays.** It is part of [B12](bug-B12-long-appends-are-torn.md) |
| A lease is given back after 20 ms of a write-back | **Stays.** It is [B24](bug-B24-a-store-of-a-stale-value-is-lost.md), whose entry has why it can neither wait nor fail |
