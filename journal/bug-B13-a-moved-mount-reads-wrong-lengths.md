# B13. Once a mount has been moved, its reads have wrong lengths

State: mended

**How it showed.** After `mount --move`, a quarter to a half of the reads beside a writer had the wrong length.

**Cause.** The helper, which makes the kernel take a size, knew the mount only by its first path.

**Mend.** `read` no longer ends at the kernel's size ([B6](bug-B6-a-growing-log-reads-as-zeros.md)). For what does, a helper that fails looks the mount up by its device
in the table of mounts.

**What is left.** A mount that is in the helper's namespace no more, or is covered, can leave mappings and `sendfile` an old size.

**Test.** The two cases of B13.

**Cost.** A moved mount reads that table at each renewal. Not measured.

**Staged later.** A covered mount's `sendfile` had the right length after another node's truncation: `a_covered_mount_sends_no_more_than_the_file_has`. A mount that has left its namespace was not staged.
