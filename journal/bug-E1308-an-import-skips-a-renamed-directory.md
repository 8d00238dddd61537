# E1308. An import passes over what is renamed at the source, and exits with 0

State: mended

**Found by.** A tester, which was a model, on real processes: `site/import-skips-a-renamed-directory-in-silence.py`.

**How it showed.** 23 of 100 directories arrived under neither of their names.

**Cause.** A name that had gone was dropped. Nothing noticed one that came to a directory which had been listed.

**Mend.** After the walk, every directory of the source is listed again, and each whose names or ctime differ is reported as a failure (`import/tree/review.rs`). Looking at each directory just after its own turn would miss a move from one that is yet to come into one that is done.

**Cost.** A second listing of the source, and 32 bytes of memory for each directory. An import from a source whose names keep changing now exits with 1.

**Test.** `an_import_that_may_have_missed_a_renamed_directory_says_so`.
