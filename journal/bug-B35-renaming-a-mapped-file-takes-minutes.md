# B35. Renaming a file that was filled through a mapping takes minutes

State: partly mended

**How it showed.** It came with the mend of [B42](bug-B42-mapped-stores-come-after-a-rename.md). With no fault, the `rename` of a file with 16 MiB of dirty pages took 73 s, and its directory was locked
meanwhile. An `msync` of as much took 0.7 s. Both were on an overloaded machine.

**Cause.** The mount could only have pages written back by dropping them. For that the kernel sends one page at a time, and waits for its commit.

**Mend.** Once 16 write-backs in a row have been of one page each, in order, the mount holds the last one's answer back. The helper opens the file and calls `sync_file_range` for the rest, which sends them in bulk and needs none of the file's locks
(`write_the_rest_back` in `mount/src/kernel/originals.rs`). That opening can neither read nor write. The answer follows after a second at most, so nothing depends on the helper. This serves the mount's own drops, as for a `rename` or a lock,
and the kernel's, at another `open` or `mmap`.

**What is left.** All drops before Linux 6.16, where a page counts as written back once it has been copied, and a drop would
not wait for it. A file with a lease is left to the drop too, since the helper's `open` would break that. Call `msync` first.

**Test.** The cases of B35. For 1,024 pages a `rename` took 2,564 requests with no mend and 51 with this one, and a second `mmap` took 45. `renaming_a_leased_mapping_takes_few_commits` is expected to fail: it takes 2,503.

**Cost.** A trip to the helper for every 16 such write-backs, also where a program syncs one page after another. The helper reads `/proc/locks` each time, and to inotify it is an `open` for reading. Not measured.

**Review.** Someone who did not write the first mend, which had the helper go before each of the mount's own drops, replaced it with this one. A third read that for waits between the held answer and an `fsync`, found none of over a second, and broke a lease with it ([B63](bug-B63-the-helper-overlooks-a-lease.md)).

**With the lease on pages.** An `open` or an `mmap` no longer drops a file's pages ([172](172-a-lease-on-pages.md)), so those cases take no commit at all. A rename or an unlock of a leased file is as it was.
