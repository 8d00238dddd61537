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
