# E571. `repair` panics on a rank with 256 files in packs or blocks

State: mended

**How it showed.** On a sound cluster of 8,000 files, `rankfs repair` ended with "cannot execute `LocalPool` executor from within another executor". It had written nothing.

**Cause.** A full batch of looks at the data pool was awaited from inside the future that reads the rows. The matrix has about 200 such files on each rank, and the trial with two million files had no contents, so no batch had ever filled.

**Mend.** A full batch is looked at from another thread.

**Test.** `repair_looks_at_thousands_of_files` in `cases/repair/repairs.py`.

**Cost.** One thread's start for each 256 chunks.
