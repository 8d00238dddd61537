# A1307. A second import replaces a file that a job has open

State: mended

**Found by.** A tester, which was a model, on real processes: `site/import-replaces-a-file-with-mapped-stores.py`.

**How it showed.** The job's `msync`, `fsync` and `close` succeeded, the import exited with 0, and the job's bytes were gone.

**Cause.** The importer went by the committed version alone.

**Mend.** The file's rank makes the rename itself, as a step of an expiry: after a census, and only if nobody has the file open or has opened it since (`import/tree/replacing.rs`). A census by the importer before its own rename would have left a gap, and a removal before it would have shown readers no file. The importer reports a file that is in use, and exits with 1.

**Cost.** A file that is only being read is spared too, since a census does not tell readers from writers. A silent client or a dead rank holds up replacements, as it does a purge. `--overwrite` asks nobody. [Journal 370](370-what-a-purge-can-prove.md) has the time.

**Test.** `an_import_replaces_no_file_that_a_job_has_open`.
