# B24. A store of the value that a stale page already has is lost

State: open

**How it showed.** It came with the mend of [B2](bug-B2-write-back-commits-whole-pages.md). One node had a flag mapped, and another set it and synced. With no lock or
`open` between, the first cleared it and synced. It stayed set.

**Cause.** A write-back commits only the bytes that differ from those which the kernel was given. The kernel does not say which were stored to.

**Mend.** None. Where two nodes write the same bytes, take a lock, which renews the page. These ways were looked at, and none was built.
- **Telling from the write-back.** `fuse_page_mkwrite` sends no request, and the kernel keeps one dirty bit for the page. So a store of the stale value, and one that leaves the byte beside it unchanged, give the mount the same request.
  The first must be committed. The second must not, or B2 is back, which undid bytes that only one node had written.
- **Dropping the page before the other node's `fsync` returns.** Only this node's mount can do that, and the kernel goes on serving a mapped page while that mount is stopped or cut off. The other node would have to wait for as long as that
  lasts, where a silent client may hold up a change for about a second. So no whole mend is possible. With no fault it would work, but a drop writes dirty pages back one commit at a time, and those commits would wait for the change that waits for the drop.
- **Putting the new bytes into the page** (`FUSE_NOTIFY_STORE`). It would overwrite a store that the program had just made, which is kept today.

**Test.** The case of B24, which is expected to fail.

**Cost.** None.

**Review.** Someone who did not write this agrees that no mend is whole, by reasoning alone. One for runs with no fault is still untried. The mount would have to keep a cache lease on each file with originals, and answer its revoke only
once the pages are dropped. They can now be written back in bulk first ([B35](bug-B35-renaming-a-mapped-file-takes-minutes.md)), but that commit would still wait for the change. More drops would also lose more reads
([B44](bug-B44-a-direct-read-from-elsewhere-is-lost.md)).
