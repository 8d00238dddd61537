# F2159. A copy of a backup's folder passes for the original, if it has its path and number

State: mended

**Found by** a tester (a model), by reading. It was then staged with two disks at one path.

**How it showed.** A folder that was the top of a disk was copied while a backup was under way, to the top of another disk at the same path. A backup into the copy then removed that backup's snapshot, which the original may have finished and would need.

**Cause.** A folder knows its own unfinished backups by its path and inode number. The tops of two disks have the same number.

**Mend.** It goes by its time of birth too, which no copy of files keeps. A disk that is cloned whole is the same folder in every way, and so is a copy with that path and number where the file system records no births.

**Cost.** None.

**Test.** `a_copy_with_the_originals_path_and_number_removes_no_snapshot_that_it_had_begun`, which fails without the mend.
