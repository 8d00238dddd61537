# B44. An `O_DIRECT` read from another file system into a shared mapping can be lost

State: partly mended

**How it showed.** It came with the mend of [B6](bug-B6-a-growing-log-reads-as-zeros.md). A job read a local scratch file with `O_DIRECT`, straight into its mapped
output, while another process kept mapping that. From 128 to 320 KiB of 32 MiB stayed zeros.

**Cause.** That of [B21](bug-B21-a-read-into-a-mapping-is-lost.md): the kernel drops all of a file's pages at each `mmap` of an opening that goes round the cache, even
those that a device is filling. But here the mount hears of neither the read nor the `mmap`, so B21's mend cannot reach it.

**Mend.** None. Read into a buffer and copy, or read without `O_DIRECT`. The mount could only keep the page from being dropped, or save its bytes first, and no way is known to do either for good.
- The device's read pins the page, and sends the mount nothing. `invalidate_inode_pages2` takes a page from its file however it is pinned.
- The page is dirty from being pinned, so the drop writes it back, perhaps before the device has filled it. The mount cannot know when that ends, and `fuse_launder_folio` goes on to the drop whatever it answers. If the page was
  written back meanwhile, the drop sends nothing at all.
- `fuse_file_mmap` drops all pages for any opening that goes round the cache, even a private mapping of one that only reads, and one that was made before anybody mapped the file. So only a mount that sent every opening through
  the cache could avoid those drops, and that is [B6](bug-B6-a-growing-log-reads-as-zeros.md) for every follower of a log.
- Even that mount would have to drop the pages at an `open` or a lock after another node's change, or show old bytes.

**Test.** The case of B44, which is expected to fail.

**Cost.** None.

**Tried and failed.** A build that sent every opening for reading and writing through the cache, so that an `mmap` drops nothing. The case then passed twice. But when the other process kept opening the file instead, 128 KiB were still
lost in one of three runs that ended, since such an `open` drops the pages too. And [B9](bug-B9-a-write-at-the-end-hides-bytes.md) came back: `a_write_at_the_end_hides_anothers_bytes_from_a_mapping` showed 3,996 zeros.
Keeping the pages at an `open`, where only this mount has changed the file, was not built: it leaves the last two points above.

**Review.** Someone who did not write this found that it is no proof, by reading alone. In the case no other node changes the file, so the last point does not apply to it, and the one before is a price and no bar. A mount that sent every
opening of a mapped file through the cache, and kept its pages at an `open`, has not been built.

**With the lease on pages.** A file that is open for reading and writing is now cached, so neither an `open` nor an `mmap` drops its pages ([172](172-a-lease-on-pages.md)), and the case passes. What is left is forced by FUSE, which cannot tell that a page is pinned: its bytes are lost if it must be dropped just then, for another node's change, an unlock, or the bound on originals.

**No drop for an unlock.** An unlock, a `link`, a `rename` and a new mtime only need the stores written back, and the helper now has that done with the pages left in place. The device's read makes them dirty again when it ends (`set_page_dirty_lock`). The two cases in `cases/mappings/stores.py` lost all 256 KiB before.
They are still dropped if the helper cannot open the file or gets nowhere for a second. Before Linux 6.16 they also are for all but the unlock, since only `fsync` waits for a write-back there, and it needs the lock that those calls hold.

**Why the rest cannot be mended.** The mount's one way to drop a page is `invalidate_inode_pages2_range`, and `invalidate_complete_folio2` tests only whether it is dirty, not who has it pinned. No request, notice or file in `/proc` shows a pin. So a drop is safe only if it never happens.

| Drop | Candidate | Why it fails |
|---|---|---|
| For another node's change | Keep the pages | An `open` or a lock would show old bytes |
| | Put the new bytes in by `FUSE_NOTIFY_STORE` | `fuse_notify_store` overwrites stores that the mount has not heard of, even those made after the change. After a lapse nobody knows which came first |
| | `POSIX_FADV_DONTNEED`, which respects pins | `mapping_evict_folio` spares every mapped page too |
| Beyond 256 MiB | Keep all originals | The mount's memory would have no bound, and the kernel does not say when it has reclaimed a page |
| | Forget the original and keep the page | Its write-back would undo other nodes' bytes after a lapse (B2) |

`a_direct_read_into_a_mapping_is_lost_to_anothers_change` is expected to fail.

**No drop for the bound.** Beyond 256 MiB the helper now gives `POSIX_FADV_DONTNEED`, which spares every page that is mapped or pinned. The mount forgets only the originals whose pages `mincore` then shows gone, and looks again at four of the others for each new one (`kernel/pages/evictions.rs`). So the table above was wrong twice: sparing mapped pages is no fault there, and the kernel does say what it has reclaimed.
`a_direct_read_into_a_mapping_outlives_the_bound_on_originals` fails on `938540b6`. The price is that a mount's memory grows with the resident pages of mappings whose files are open for writing. Pages are still dropped for the bound if the helper cannot open the file, as on a detached mount.

**No drop before Linux 6.16.** A `rename`, `link`, `touch` or `SEEK_DATA` now has the helper start the write-backs there too. The mount then waits until the kernel's queue has been empty and each of its own threads has passed on the request that it had in hand (`mount/src/readers/arrivals.rs`), and then for the answers (`kernel/pages/flushes.rs`).
A later request would be no such marker, since another thread may read it. The first build hung on 6.1, because it also waited for the tripwire's thread, which was waiting for it. `a_direct_read_into_a_mapping_outlives_a_link_and_a_touch` lost all 256 KiB on 6.1 before, and `scripts/test-old-kernel` now runs it. A late helper is waited for 30 s, where a second used to be enough for a drop.

**What stays open** is the drop for another node's change, by the proof above, and those of a mount whose helper cannot open the file.

[431](431-a-second-look-at-the-proofs.md) checks the proof.

**Recalls of ranges** ([477](477-a-recall-names-ranges.md)) spare every page that has not changed, and its case passes as `a_direct_read_into_a_mapping_outlives_anothers_change`. No page is dropped for the bound any more, even if the helper cannot open the file.
What is left is a change of the very page, where ext4 loses the read too, and the recalls of a whole file that 477 lists. The kernel itself drops all pages for a smaller size, so `a_direct_read_into_a_mapping_outlives_a_cut_beyond_it` is expected to fail.

**For moves, on paper only.** A move changes no byte, so a node could keep its pages and lease them again at the new rank. But that rank would pass them until then, and would not know who can store. It would have to be told in the transaction which files have leases and storers, and wait for those nodes as a successor waits for hellos ([651](651-a-successors-second.md)). Waiting a second for every file that arrives would spare that message, but would cost each write after a rename across ranks, and pass a silent storer that is now waited for. Neither was built.
