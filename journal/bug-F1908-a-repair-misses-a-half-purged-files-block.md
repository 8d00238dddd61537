# F1908. After a restore, `repair` reports a block of a deleted file as missing

State: open

**Found by.** A tester, which is a model, in two runs of two. [F23](bug-F23-snapshot-keeps-what-was-just-deleted.md)'s mend brought it.

**How it shows.** A backup is taken while a file of 300,000 chunks is being purged. After its restore, `repair` says that a block is missing. No file that anybody can name has lost anything.

**Cause,** by reading. The purge now frees such a file's blocks in spite of the snapshot. The backup has some of its chunks but no longer its counts, and only those tell the verifier that a file has no name (`admin/src/repair/contents.rs`).

**Mend.** None was tried, for lack of time.

**Test.** `a_backup_needs_nothing_of_a_half_purged_file`, which is run by hand and expected to fail.
