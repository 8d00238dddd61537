# F3156. `--exclude` drops small files, and copies removed ones

State: mended

**Found by.** A tester, which was a model, on the real programs of 0.3.0.

**How it showed.** A log of 50 KB, a small SQLite database and a truncated file gave EIO after a restore, though the guide says that small files are always copied. And a removed file that a job kept open in a left-out tree filled the backup's disk.

**Cause.** It took a small file to have no block, and found the files to leave out only by their names.

**Mend.** Only a file of over 64 KiB is left out. No block of a file with no name is copied. One from `O_TMPFILE` is listed as left out, so that the backup after its first link takes it in.

**Test.** The cases of F3156, which fail on 0.3.0, and `a_file_that_gets_its_name_after_a_backup_is_in_the_next`.
