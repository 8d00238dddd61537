# C1030. A cached `read` does not wait for a directory's `flock`

State: a limit of FUSE

**How it showed.** Two nodes had a counter open. Each locked its directory, read, wrote and synced. The counter ended at 1.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** Such a lock takes effect at its job's next request ([C14](bug-C14-directory-flock-is-local.md)). A read from the page cache makes none, and a fill must not wait.

**Mend.** None. Lock a file, or open the counter after taking the lock. The kernel grants the lock with no request and answers the read with none, so the mount can come between them only if the file was opened to go round the cache. It cannot know that at the `open`, which may come before the directory's. Sending every opening round the cache would bring back [B21](bug-B21-a-read-into-a-mapping-is-lost.md), which loses data with no lock at all.

**Tried and failed.** With `FUSE_AUTO_INVAL_DATA` each `read` first asks for the attributes, and that request waits for the lock ([the patch](bug-A1014-each-read-asks.patch), which was first made for A1014). The case passed, and two nodes' counter ended at 60 of 60, where it had ended at 56.
But the kernel then drops a file's pages whenever its mtime moves, and `a_direct_read_into_a_mapping_outlives_a_link_and_a_touch` lost all its 256 KiB, on one node and with no lock or fault. That is the worse loss, so it stays out. Nor could it guard a mapping.

**What is left.** Files that a process opens while it has a directory open could go round the cache. That would narrow this, and widen B21 for those processes. It was not built.

**Test.** `a_cached_read_does_not_wait_for_a_directorys_lock` is expected to fail.

**Cost.** None.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
