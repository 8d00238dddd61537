# 200. A truncation locks the file on every node that reads it

**The problem.** With [the lease on pages](172-a-lease-on-pages.md), a plain `read` beside another node's truncations could show zeros, give EINTR, or wait for seconds ([B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md), [B241](bug-B241-a-truncation-lets-a-recall-lapse.md)).
A recall dropped the pages and left the kernel's size. The mount lowered that afterwards, when a page's read came up short.

**Why that cannot work.** Linux 6.12 lowers a size in three places, and by then each can be barred.

| Place | What bars it |
|---|---|
| `fuse_do_setattr` | It needs the file's lock. A write holds that while it waits for the page, in `fuse_direct_io` or `fuse_fill_write_pages` |
| `fuse_change_attributes` | `FUSE_I_SIZE_UNSTABLE`, which a lengthening write through the cache sets. It also cuts the pages later, under no lock |
| `fuse_read_update_size` | The same flag, or any change of `attr_version` since the read was sent |

A local disk has no such trouble, because a truncation takes the file's lock first.

## Options
| Option | Verdict |
|---|---|
| Open directly whatever may change | It stays for files that are changing at the `open`. But `fuse_file_read_iter` goes by the opening's first answer, and any file may change later |
| Always lower the size by a look-up | No. It fails beside a cached write, and an append raises the size again to the end that the kernel guessed. It stays as the way out after a lapse |
| Fill the page with the old bytes | No. They may never have been fetched, and their blocks are freed |
| Send the new size with the recall | No. Programs would see a truncation that may yet fail |
| Take the lock for every recall | No. Each write would cost an errand of the helper's, and two writers would wait for each other |
| **Lease the size apart from the pages, and take the lock before a truncation** | Yes |

A node that gives up its pages keeps the size for as long as it has readers. A truncation recalls that. The node's helper touches the file, and the mount holds that request, ends its lease, and answers with the size of the next one (`rank/src/coherence/pages/sizes.rs`).
Two truncating nodes each hold their own lock, so the rank makes them take turns, and counts the later one's request as its answer. Settling that in the mount would have needed a new lease while a sweep is stuck on a dirty page.

## What else it took
- **The zeros of unknown cause were a fault of the mount's.** A `stat` that had found no need for the fence waited out a touch, looked at the size again, and raised it without asking about the fence again. The touch then put zeros into a page that had the new bytes.
  With the new recall alone, 2 of 20,000 reads still had zeros. With this mended, none of 44,000 had.
- **A node's own truncation** now drops the page that it cuts before it answers, if a `read` may be copying that. Before, 1 of 40,000 reads had zeros, and after, none of 87,000.
- **A grace period** (`mount/src/kernel/pages/grace.rs`) for the race in `filemap_read`, which is what was left of [B6](bug-B6-a-growing-log-reads-as-zeros.md). `posix_fadvise` would tell exactly whether anybody holds a page, but not once the kernel has dropped it for a direct write.
  That race is known only from the source. Followers of low priority, on one core with the mount and a busy loop, saw no zero in 6,000 reads without the grace period, and so no case shows its gain.
- **A recall does not wait for dirty pages during the node's own truncation,** when the kernel writes none back. It used to lapse, with the same effect a second later.

## Figures
Debug builds, the local store, four cores of a machine at a load of 50 to 130. Sixteen readers of four files, opened before another node begins to append to each and cut it. One run of 4 s each, and of 10 s for the last column.

| Reads a second (the slowest call) | `44879182` | With the lease | Now |
|---|---|---|---|
| Only that | 12,200 (0.03 s) | 430 (4.1 s) | 1,170 (0.12 s) |
| The readers' node appends too | 7,800 (0.04 s) | 360 (8.1 s) | 690 (0.30 s) |
| It appends through the cache | 9,100 (0.03 s) | 120 (5.2 s) | 810 (0.16 s) |
| One reader of one file | 2,060 (0.01 s) | 41 (1.0 s) | 680 (0.03 s) |
| One follower of a log that only grows | 410 (0.01 s) | 100 (0.02 s) | 350 (0.02 s) |

On ext4 the second row had zeros in 6 of 21 million reads, beside 39,000 truncations.

**Cost.** A truncation waits for an errand on each node that has the file open through the cache: the first row's writers made 510, 1,110 and 210 rounds a second. A cached `open` takes the lease at once, where the first read used to.

## What is left
- **A node that misses the recall,** by being silent for a second or at the instant of a move between ranks, lowers its size afterwards. If one of its own writes has begun with the old size and waits for the very page, all three ways above can be barred.
  The page's read must then get zeros or an error. `read` and `sendfile` get EINTR after a second. A fault gets zeros, which is what a mapping shows beyond the end anyway, and which a `read` can find until the write has ended.
- **`sendfile` and `splice` get no grace,** since they do not ask for the size, and they keep their pages in a pipe. `44879182` was the same, and ext4 shows them zeros beside truncations too.
- A thread that wants a core and gets none for a second outlasts its grace.

## Review
Someone who did not write it attacked it on real processes. It held through takeovers, moves, pauses, killed truncators, unseen callers and remounts. Three things did not, and are mended:
- **On a detached mount** 285 of 6,215 reads had zeros, since the helper had no path to the file. It now goes through a reader's descriptor in `/proc` (`mount/src/kernel/detached.rs`). Refusing such reads would have failed their retries too.
- **Each grace period looked at every thread that had ever read to the end.** Beside 1,000 sleeping ones, a writer made 117 writes a second in place of 1,807. A thread that is seen to have left its call is now passed over until its next request.
- **A truncation that lengthens** recalled the size too, which made it five times slower beside an idle reader.

## Review
Somebody who had not written it attacked it for 30 minutes on real processes, as an ordinary user, and checked every byte that was read.

**What did not hold.** On a detached mount 285 of 6,215 reads had zeros, and none of 3,911 since the mend. With a thousand idle threads that had once read to the end, the grace period cut a writer from 1,800 writes a second to 117, and now leaves it 3,500. A truncation that only lengthened recalled sizes too, and took five times as long.

**What held.** No `read` failed or had a zero, in over 450,000 beside one or two truncating nodes, and no store to a mapping was lost. That was through takeovers, moves, paused mounts, a stopped or killed helper, a remount to read-only, unseen callers and 19 mounts, with one run on RADOS and two on Linux 6.1.
`sendfile` had zeros 16 times in about 300,000, and on ext4 220 times in 21,000. Followers by `read`, io_uring, `splice` and `tail -f` saw none. SQLite with a truncated journal and `auto_vacuum` kept all 874 commits on three nodes, through faults. Nothing hung.

**Changed tests.** They are as strict: the simulator's old check of pages is still made in every round.

`rankfs chaos` then found EINTR beside **a holder that only limped.** The second that a short read waits for the size included its waits for the rank. It now counts only the looks at which nothing is on its way.
A case that stopped the holder for 0.6 s at a time did not show it in 3,700 reads, since the kernel tries once more after a read-ahead, and was not kept.

## The race tester
All 16 shapes at `4eac87dd`, with EINTR counted as a failure, on one or two cores of a machine at a load of about 100. No round failed, and no `read` showed zeros, even beside a truncation.

| Linux | Time | Rounds | Calls | `sendfile` showed zeros beside a truncation |
|---|---|---|---|---|
| 7.3 | An hour | 13,920 | 5.3 million | 90 |
| 6.1, emulated | Ten minutes | 90 | 7,000 | 1 |
| 6.12, emulated | Ten minutes | 109 | 5,600 | 0 |

The emulated machines were starved, so their runs show little. On 7.3 the slowest call was a truncation of 1.14 s in `truncations`, which looks like a lapse and was not traced. In the other shapes it took 0.6 s.
