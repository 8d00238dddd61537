# B5. Appends by `RWF_APPEND` overwrite each other

State: partly mended

**How it showed.** Two mounts appended with `pwritev2` and synced each line. Three of six were lost.

**Cause.** The kernel gives the write its own stale size as an offset, and sends only the descriptor's flags (`fuse_write_flags`).

**Mend.** For a write at a size that the kernel may have, the mount reads the call's flags from `/proc/PID/syscall` (`mount/src/ops/writes.rs`). It does so if another
client is known to have moved the end, for an opening's first such write unless it has `O_TRUNC` or `O_EXCL`, and always once it has seen that opening use `pwritev2`.

**What is left.** The flags of `io_submit` and io_uring are in memory that the caller may have used again, so nothing tells such an append from a write at that offset.
Nor can a mount see a thread that it could not trace. An opening that is not looked at appends at the end that its mount knows, over whatever others have yet to commit
there. Open with `O_APPEND`.

**Test.** The cases of B5. `asynchronous_append_by_flag_overwrites` is expected to fail.

**Cost.** A read of `/proc` for each write that is looked at. See [B12](bug-B12-long-appends-are-torn.md).
