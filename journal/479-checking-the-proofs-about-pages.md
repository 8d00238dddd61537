# 479. Checking the proofs about pages

A survey sorted the open bugs into those with a mend, limits of FUSE, and those that are no wrong answer. A model that did not write it checked its claims about pages, against the source of Linux 6.12 and on 7.3.

| Bug | The claim | Verdict |
|---|---|---|
| [B5](bug-B5-append-by-flag-overwrites.md) | An append by flag is the request of a plain write | Holds. `generic_write_checks_count` sets the offset, and `fuse_write_flags` adds only the flags of a sync to the descriptor's |
| [B6](bug-B6-a-growing-log-reads-as-zeros.md) | The kernel takes a page and then the size | Holds. `filemap_splice_read` does so under no lock, and asks for no attributes first, so the mount cannot know the thread. Its case passed again |
| [B45](bug-B45-memory-that-cannot-be-pinned.md) | The memory is pinned before any request | Holds, by `fuse_get_user_pages` |
| [B88](bug-B88-the-position-after-an-append.md) | The offset is chosen before any request | Holds, by `fuse_direct_write_iter` |
| [B310](bug-B310-a-refused-write-is-read.md) | The bytes are in the pages before the request | Holds, by `fuse_send_write_pages`, which spoils them only after an error |
| [B380](bug-B380-a-read-that-waits-in-vain-shows-zeros.md) | No way to a smaller size is free while the node's own truncation waits | Holds for the short read, which `fuse_read_update_size` ignores while the size is being set. The touch needs the lock. The look-up was not read again |
| [B250](bug-B250-shared-memory-loses-commits.md) | Loads and stores reach no mount | Holds, by `fuse_page_mkwrite`. It stays listed, since it loses data. But a synced store to a shared page is not this bug, and [is mended](477-a-recall-names-ranges.md) |
| [B8](bug-B8-a-read-beside-a-truncation-shows-zeros.md) | A local disk shows the same zeros | Holds. Beside a writer that kept cutting its file, ext4 gave zeros in 146 of 2.7 million reads, and 810 of 1.7 million calls of `sendfile`. Its one open case shows B380's choice, and now belongs to that |
| [B381](bug-B381-a-read-only-mount-shows-zeros.md) | Its zeros are B8's | **Fails.** They came every time, to a read that began after the truncation had returned, because a timeout was taken for an answer. It is mended |
| [B383](bug-B383-a-seek-leaves-zeros-in-the-pages.md) | Its zeros are B8's | **The argument fails,** since these would stay in the cache. But they could not be made to appear, and so it is closed |

**B383's attempt.** On a read-only mount, the kernel's cut was made to wait 40 to 70 s for a page that waited for the store. Another node lengthened the file meanwhile, and the mount let the size grow after its 30 s. `bec01b4e` showed no zero in two such runs. A guess is that the notice which that growth leaves behind drops the page after the cut. A sweep at the end of each late cut was built, and taken out, since no test needs it.

## B12: requests that hold a whole append
The mount now asks for 2,304 pages a request. That is 1 MiB, and two more for each of 1,024 buffers. The kernel grants that only if `fs.fuse.max_pages_limit` allows, which exists from Linux 6.13 on, and the packages set it. The mount does not, since it belongs to the whole machine.
With the default of 256, in an emulated Linux 7.3, the stalled append was torn as before. With 2,304 it was whole, as were 200 appends through io_uring, and direct reads of 16 MiB were right. That ran once. CI does not change the limit, so there the case is still expected to fail.
The mount still guards each long append, since a call through the cache is cut at a page's end.
