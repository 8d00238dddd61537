# F23. A snapshot keeps the blocks of files that were deleted just before it

State: open

**How it showed.** 80 MiB were deleted 0 or 2 s before a snapshot, and were still stored 40 s later. Deleted 20 s before it, they went.

**Found by.** A reviewer of [F11](bug-F11-snapshot-keeps-later-blocks.md), on real processes.

**Cause.** By reading: a deleted file is purged only after a census has shown that nobody has it open, which takes some seconds. Its blocks count as freed then, and so after the cut.

**Mend.** None was tried. The snapshot still has such a file's rows, and a restore or a check demands every block that any row names. So those would have to learn which may be missing. It costs only room, until that snapshot is removed.

**Test.** The case `snapshot_keeps_what_was_deleted_just_before_it`, which is expected to fail.
