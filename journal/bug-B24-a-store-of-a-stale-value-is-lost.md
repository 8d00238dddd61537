# B24. A store of the value that a stale page already has is lost

State: partly mended

**How it showed.** It came with the mend of [B2](bug-B2-write-back-commits-whole-pages.md). One node had a flag mapped, and another set it and synced. With no lock or
`open` between, the first cleared it and synced. It stayed set.

**Cause.** A write-back commits only the bytes that differ from those which the kernel was given. The kernel does not say which were stored to.

**Mend.** None. Where two nodes write the same bytes, take a lock, which renews the page. The mount could only keep a store from meeting a stale page, or find out about it afterwards. The second cannot be done, and no simple way to the first is known.
- **Telling from the write-back.** `fuse_page_mkwrite` sends no request, `fuse_writepages` sends whole pages, and the kernel keeps one dirty bit for the page. So a store of the stale value, and one that leaves the byte beside it unchanged, give the mount the same request.
  The first must be committed. The second must not, or B2 is back, which undid bytes that only one node had written.
- **Dropping the page before the other node's `fsync` returns.** Only this node's mount can do that, and the kernel goes on serving a mapped page while that mount is stopped or cut off. The other node would have to wait for as long as that
  lasts, where a silent client may hold up a change for about a second. So that alone is no whole mend.
- **Putting the new bytes into the page** (`FUSE_NOTIFY_STORE`). It would overwrite a store that the program had just made, which is kept today.

**Test.** The case of B24, which is expected to fail.

**Cost.** None.

**Tried and failed.** A build in which a mount answered the revoke of a mapped file only once it had dropped the file's pages, for runs with no fault. It passed the case. Then the case's steps were repeated 12 times, in three ways.

| The mapping's node | Stores lost | The other node's `fsync` |
|---|---|---|
| Is idle, without the change | 12 | 0.01 s |
| Is idle | 0 | 0.01 s |
| Keeps reading the flag | 10 | 0.01 s |
| Has stored to another byte of the page | 0 | 0.2 to 1.07 s, mostly 1 s |

A program that watches its flag has the page read again before the change has landed. And a dirty page can be dropped only after its commit, which waits for the change that waits for the drop, until the revoke lapses. So it missed
the usual use of a flag, and made nodes that write different bytes of one file, which is sound today, a hundred times slower. It was taken out.

**Review.** Someone who did not write the first paragraphs agrees that no mend is whole, by reasoning alone. A second checked them against `fs/fuse/file.c`, and made the attempt above.

A third found that this is no proof. The attempt failed for two reasons of its own, and the kernel forces neither: the page's next read could wait until the change has landed, and the rank could let the write-back that a revoke asks for
go before the change. A mount that was stopped or cut off could then fail the write-back of a page that has gone stale, so that the loss is reported. That would be a change of the protocol, and slow for nodes that share a page. Nobody has tried it.

**With the lease on pages.** A commit now recalls other nodes' pages first ([172](172-a-lease-on-pages.md)), as the third reviewer proposed. The case and the race `flag` pass. What is left is forced by FUSE: the kernel serves a mapped page without its mount, so a store can still meet a stale page on a node that has not answered a recall for a second.

**While a node's own stores are written back.** A recall was given up early whenever a write-back took over 20 ms, also if that was only uploading, which waits for no other node. That time no longer counts. `a_store_meets_no_stale_page_while_others_are_uploaded` lost its store before.

**Why the rest cannot be mended.** A store meets a stale page in two ways. In both, the write-back cannot tell afterwards (above).
- *The mount is silent for a second.* A load or store on a mapped page sends no request (`fuse_page_mkwrite`), and only the mount can drop the page. So the other node would have to wait without bound. `a_store_meets_a_stale_page_while_its_mount_is_paused` is expected to fail.
- *Two nodes write back at once.* `invalidate_inode_pages2_range` waits for a page's write-back (`folio_wait_writeback`, `fuse_launder_folio`), so a page goes only after its answer. That answer needs the commit, or `munmap` and `msync` would return before the stores can be seen (B382). The commit needs the other node's pages gone, and that node is in the same place. So one of them must commit past the other's pages.
  A build that never gave a lease back early ended each such circle by the lapse, which leaves the same stale pages: B382's case made 3 rounds in 5 s, against 52.

Failing the write-back of every page that has been stale would report it. But it would lose the stores of nodes that use different bytes of one page, which are promised to be kept.

**A silent storer is waited for.** A recall no longer lapses after a second for a node that can store, but after 45 s of its silence. `no_change_goes_past_a_paused_node_that_can_store` fails on `938540b6`. [341](341-no-change-goes-past-a-silent-storer.md) has the design, its cost and what is left. The case that is expected to fail now shows a pause of over 45 s.

**Tried and failed: telling `msync`.** [This patch](bug-B24-msync-fails.patch) commits the differences, and then fails the write-back if the lease has gone and the file differs from the page, which is when a store may have been lost. In the open case `msync` then gave EIO.
But so it did with no fault in 8 of 8 rounds of the race `stores`, whose nodes store to different bytes and lose nothing. The two send the same requests, so no narrower test can tell them apart. The bug stays open.

[431](431-a-second-look-at-the-proofs.md) checks the proof.

**Recalls of ranges** ([477](477-a-recall-names-ranges.md)) end the loss between live nodes, within one page too. The proof above missed that a sync can wait where a write-back cannot. The cases in `cases/mappings/recalls.py` show it. What is left is a node that is writing a page back while its whole file is recalled, or while the other's store is followed by no sync or `close`, and a node that is silent for 45 s or through a takeover ([484](484-storers-stay-as-they-are.md)).

**Through a takeover** a storer now has a whole second to come back, after a handover too, where it had between none and 0.53 s ([651](651-a-successors-second.md)). One that stays silent for longer is still passed.
