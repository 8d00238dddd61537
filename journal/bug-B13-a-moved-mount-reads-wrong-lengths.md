# B13. Once a mount has been moved, its reads have wrong lengths

State: mended, but for a file that is only mapped, on a detached mount

**How it showed.** After `mount --move`, a quarter to a half of the reads beside a writer had the wrong length.

**Cause.** The helper, which makes the kernel take a size, knew the mount only by its first path.

**Mend.** `read` no longer ends at the kernel's size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)). For what does, a helper that fails looks the mount up by its device
in the table of mounts.

**What is left.** A mount that is in the helper's namespace no more, or is covered, can leave mappings and `sendfile` an old size.

**Test.** The two cases of B13.

**Cost.** A moved mount reads that table at each renewal. Not measured.

**Staged later.** A covered mount's `sendfile` had the right length after another node's truncation: `a_covered_mount_sends_no_more_than_the_file_has`. A mount that has left its namespace was not staged.

**The rest, staged.** After `umount -l`, a file that is still open is right at once, by a lock, an `open` or a wait, since the helper reaches it through `/proc`. One that is only mapped keeps its old size after another node's truncation. A load beyond the end then gives zeros, and not SIGBUS.
The helper could find it among the processes' mappings, as it does for a write-back. But that look waits for a process's memory, which a page fault holds while its fill waits for this very errand. `a_detached_mounts_mapping_ends_where_its_file_does` is expected to fail.
