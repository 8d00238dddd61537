# F1908. After a restore, `repair` reports a block of a deleted file as missing

State: mended

**Found by.** A tester, which is a model, in two runs of two. [F23](bug-F23-snapshot-keeps-what-was-just-deleted.md)'s mend brought it.

**How it showed.** A backup was taken while a file of 300,000 chunks was being purged. After its restore, `repair` said that a block was missing. No file that anybody can name had lost anything.

**Cause.** The purge now frees such a file's blocks in spite of the snapshot. The backup has some of its chunks but no longer its counts, and only those told the verifier that a file has no name.

**Mend.** `check` takes any chunk with no inode for dead. A repair cannot, since the inode's row may be the damage. So it goes by rows that say so: counts with no links, the purge's own note of what remains, or the note that a moved file's old rows are being swept (`Leftovers` in `namespace/src/audit/blocks.rs`). The last is the same mistake by reading, and was not staged.
The notes sort after the chunks, so every block is looked for, and the verdict comes at the end. That also mended [F2150](bug-F2150-a-deleted-file-hides-a-snapshots-damage.md).

**Cost.** A repair looks for the blocks of deleted files too. Where one has just been freed, it reads each snapshot's rows once more. Not timed.

**Test.** `a_backup_needs_nothing_of_a_half_purged_file`, which fails without the mend. Its first form waited for `status` to show the purge. With 100,000 chunks that passed on the old code, since the purge had ended before the backup. It now counts the restored rows, and tries a larger file until some but not all are left.
