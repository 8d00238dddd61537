# C2440. A mount can be exported, and its handles go stale

State: mended

**Found by.** A model that tested the release.

**How it showed.** A handle from `name_to_handle_at` gave ESTALE once another node had renamed the file's directory, and no other mount took it. An NFS server's clients would meet that at any time.

**Cause.** Unless it is told otherwise, the kernel makes handles of node ids, and finds only those that it still has.

**Mend.** The mount asks for `FUSE_NO_EXPORT_SUPPORT` ([487](487-refusing-what-cannot-be-kept.md)). Before Linux 6.9 there is no way to say so, and the guide warns of it.

**Test.** `a_mount_gives_no_handles_for_nfs_to_export`, which fails on `bec01b4e`.

**Cost.** An overlay on a lower layer falls back to `index=off`.
