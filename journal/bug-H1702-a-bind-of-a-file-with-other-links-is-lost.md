# H1702. A bound file with other links becomes writable after a rename

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** Another node renamed a file that a container had bound read-only. The container could write to it if the file had also lost a link, or if its node knew over eight of its names.

**Cause.** It came with the mend of [C1419](bug-C1419-a-container-loses-a-files-other-name.md). Fewer links were taken for a removal, and only eight names were checked.

**Mend.** Any file that still has a name may have been renamed. Of many names, the latest are checked, and those on which a search finds mounts (`mount/src/ops/bound_files.rs`).

**Cost.** A search for every eighth new name of such a file, and a part of C1419 is open again.

**Test.** The case `a_bound_file_with_other_links_stays_read_only_through_a_rename`, which fails without the mend.

**Since [487](487-refusing-what-cannot-be-kept.md)** the bind follows in that case, in place of the refusal. A file with a name that this node has not seen is unguarded, which is part of H1415.
