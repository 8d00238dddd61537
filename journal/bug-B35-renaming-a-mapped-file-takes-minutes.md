# B35. Renaming a file that was filled through a mapping takes minutes

State: partly mended

**How it showed.** It came with the mend of [B42](bug-B42-mapped-stores-come-after-a-rename.md). With no fault, the `rename` of a file with 16 MiB of dirty pages took 73 s, and its directory was locked
meanwhile. An `msync` of as much took 0.7 s. Both were on an overloaded machine.

**Cause.** The mount could only have pages written back by dropping them. For that the kernel sends one page at a time, and waits for its commit.

**Mend.** Before the mount drops all of a file's pages, for such a call or for a lock, the helper opens the file and calls `sync_file_range`, which sends them in bulk and needs none of the file's locks
(`start_writing_back` in `mount/src/kernel/originals.rs`). That opening can neither read nor write. The drop follows after a second at most, so nothing depends on the helper. The same `rename` then took 0.4 s.

**What is left.** The kernel's own drops are as slow as ever: at another `open` or `mmap` of the file. So are all drops before Linux 6.16, where a page counts as written back once it has been copied, and a drop would
not wait for it. A file with a lease is left to the drop too, since the helper's `open` would break that. Call `msync` first.

**Test.** The cases of B35. In one, a `rename` took 2,564 requests before the mend and 8 after. `mapping_a_filled_file_again_commits_each_page_by_itself` is expected to fail.

**Cost.** A trip to the helper for such a call or lock, if the kernel has had 16 or more pages of a file that is open for reading and writing. The helper reads `/proc/locks` each time, and to inotify it is an `open` for reading. Not measured.
