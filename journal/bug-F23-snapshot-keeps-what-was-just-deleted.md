# F23. A snapshot keeps the blocks of files that were deleted just before it

State: partly mended

**How it showed.** 80 MiB were deleted 0 or 2 s before a snapshot, and were still stored 40 s later. Deleted 20 s before it, they went.

**Found by.** A reviewer of [F11](bug-F11-snapshot-keeps-later-blocks.md), on real processes.

**Cause.** By reading: a deleted file is purged only after a census has shown that nobody has it open, which takes some seconds. Its blocks count as freed then, and so after the cut.

**Mend.** The purge dates a file's blocks by the record that queued it, which is no earlier than the loss of its last name. The snapshot still has the file's rows, so `check`, `restore` and `repair` no longer look for the blocks of a file with no name.
By reading, `repair` would otherwise have put the remains of such a file into `lost+found` after a restore.

**Cost.** `check` does not report damage to a deleted file that is still open, unless a snapshot needs it. A file that a round of the purge has to keep, since it is open or has been on another rank, is dated by that round, so a snapshot from before then still keeps it.

**Test.** The cases of F23 in `cases/backups/history.py` and `cases/repair/aftermath.py`. The first failed before the mend.

**What is left,** after an attempt, is those files. It costs only space, until that snapshot is removed. The two cases `snapshot_keeps_a_deleted_file_that_was_…` are expected to fail.

**Tried and failed.** [A patch](bug-F23-remember-the-first-date.patch) has the purge remember which record first queued each file. The block of a file that was open at the snapshot then went. After a takeover it stayed, since the date is only in memory.
The patch is also unsafe, by reading. A repair can give a queued file a name again, and a round does not look at the links of a file that is open. If that file were deleted later, it would have the old date, and the snapshots in between would lose its contents. Dating it anew in each round is what rules that out today.
