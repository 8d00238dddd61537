# A1305. A second import leaves old times of access

State: mended

**Found by.** A tester, which was a model, on real processes: `site/second-import-leaves-old-access-times.py`.

**How it showed.** A file was read at the source between two imports, and the next purge removed its copy.

**Cause.** A copy got its times only if its mtime differed.

**Mend.** A copy gets the later of its own time of access and its source's, also when it is replaced.

**Cost.** One change for each file or directory that has been read at the source.

**Review.** Another tester found that a directory which was made before the import then kept that time, and not its source's. A directory that has been filled gets its source's again.

**Test.** `a_second_import_brings_later_times_of_access`.
