# 477. A recall names ranges

**Problem.** One byte's change made every other node drop its whole file. That sweep gave up at the first page that was being written back, and let the change pass all later pages. With no fault, 44 of 946 synced stores were lost ([B24](bug-B24-a-store-of-a-stale-value-is-lost.md)). It also dropped pages that a device was filling ([B21](bug-B21-a-read-into-a-mapping-is-lost.md), [B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md)).

**The invariant.** When a write has been synced or closed, no other node that is in touch has an older copy of its pages. No other page goes.

## What each step gains
Two nodes map a file and keep storing and syncing. One sets a flag and syncs, and only then does the other clear it. These are the lost flags, with debug builds on a busy machine.

| | The other stores go to other pages | They go to every page |
|---|---|---|
| `bec01b4e` | 7 of 150 | 67 of 138 |
| The sweep goes round write-backs | 0 of 150 | About half, in the trial that proposed it |
| Ranges, and a sync that waits for the pages that it has passed | 0 of 150; 0 of 192 or 397 in 40 s | 0 of 60; 0 of 192 or 397 in 40 s |

The two runs of 40 s shared a terminal, so it is unknown which had which count. In files that were under a second old, none of 40 was lost, against 14 with `bec01b4e`. The last build lost none of 1,574 in the first setting. B382's race, which counts rounds, made 42 in 5 s with the first step, and 68 and 112 with both, at different loads.

In two runs of 5 s each, in turn with the optimised `bec01b4e`, a debug build made 1.4 to 1.9 times as many calls in `writes-and-stores`, and 1.5 times as many in `log-cut`. But 3 to 7 of that race's 20 rounds had a slow call, against 0 or 1. The two slowest that were looked at were truncations of 0.2 s, and the cause was not traced.

## The design
- **The rank** works out the pages from the change (`coherence/pages/ranges.rs`), and remembers what each node has dropped. Growth recalls all beyond the new end too, so a log costs one recall until its reader comes back.
- **The node** keeps its lease on the rest, but takes it again before it gets any new page. That wait is what stops a page from being read again before the change.
- **Two nodes that write one page back** wait for each other: a page goes only after its write-back, which needs the commit, which needs the other's page gone. So after 20 ms a node lets changes *pass*. Their authors are told, and their `fsync` or `close` waits for the drop. No write-back waits for that, so there is no circle.
  A sync holds its file's lock, which another node's truncation needs. So it stops waiting when its own size is recalled. That was why [341](341-no-change-goes-past-a-silent-storer.md) did not build this.
- **A node that only reads** drops everything after 16 ranges, so that a writer which goes through a file does not wait for it at each commit.
- **A file with pages that can be stored to** no longer gets read-only openings that go round the cache while it changes, since each `mmap` of one drops all its pages.

## Options that lost
| Option | Why not |
|---|---|
| The rank resumes a range by itself after the change | On paper. Each commit to a log would then wait for every idle `tail -f` |
| A query for each range that the node wants | On paper. Recalls must then be answered during a query, and a busy writer starves its reader |
| Answer a write-back before its commit | Tried before. A third node missed 441 of 1,014 stores after `munmap` |
| Keep the notice waiting on the page's lock, and call that dropped | By reading. `fuse_page_mkwrite` may have that lock first, and its thread then stores on until the notice runs |
| Commit both, and answer the write-backs in turn | On paper. Whichever is answered second has the same moment |

## Wrong guesses
- The rest within one page was taken for [B250](bug-B250-shared-memory-loses-commits.md), and so for no defect. But those stores are ordered by a sync, and the sync can wait.
- A lease that goes before a waiting change seemed harmless, since that change asks again. On paper two changes could take turns at that for ever, so such a lease is recalled at once for all that was dropped.
- The first step was to be deleted. It stays for the recalls of a whole file.

## What is left
- A whole file is still recalled for a truncation that shortens it, for which the kernel drops all pages anyway, for a move of its directory between ranks, for an append that cannot be seen, and after a lapse. A sync does not wait for pages that are passed then.
- After a takeover a node drops all pages if another has changed the file since its own last lease or change ([B2401](bug-B2401-a-takeover-drops-a-lone-writers-pages.md)). A sync that is waiting then ends.
- A sync can wait up to 45 s for a node that has let it pass, if that falls silent or its write-back waits for room.
- `munmap` sends no request, so it cannot wait as a sync does.

## Tests
On an emulated Linux 6.1, four of the new cases, three older ones and four races passed once each.
`sim/tests/sim/page_ranges.rs` drives the shipped rank and client beside a model of three kernels, and notices the planted breaches `RangeStaysDropped` and `UntoldPassing`. `cases/mappings/recalls.py` has real processes.

## Review
A model that did not write it checked each byte on three storing nodes and a reader, beside syncs of all kinds, unlocks, holes, growth, cuts, appenders, pauses, takeovers and moves, and with spilled pages. `bec01b4e` failed that 15 times in 593. It found [B2402](bug-B2402-syncfs-does-not-wait-for-passed-pages.md), and that the changed tests are as strict.
