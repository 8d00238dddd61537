# F23. A snapshot keeps the blocks of files that were deleted just before it

State: mended, but for files that are open or have changed ranks

**How it showed.** 80 MiB were deleted 0 or 2 s before a snapshot, and were still stored 40 s later. Deleted 20 s before it, they went.

**Found by.** A reviewer of [F11](bug-F11-snapshot-keeps-later-blocks.md), on real processes.

**Cause.** By reading: a deleted file is purged only after a census has shown that nobody has it open, which takes some seconds. Its blocks count as freed then, and so after the cut.

**Mend.** The purge dates a file's blocks by the record that queued it, which is no earlier than the loss of its last name. The snapshot still has the file's rows, so `check`, `restore` and `repair` no longer look for the blocks of a file with no name.
By reading, `repair` would otherwise have put the remains of such a file into `lost+found` after a restore.

**Cost.** `check` does not report damage to a deleted file that is still open. A file that a round of the purge has to keep, since it is open or has been on another rank, is dated by that round, so a snapshot from before then still keeps it.

**Test.** The cases of F23. The first was expected to fail.
