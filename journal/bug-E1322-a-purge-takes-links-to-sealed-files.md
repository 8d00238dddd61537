# E1322. A purge by use takes hard links to sealed files

State: mended

**Found by.** A tester, which was a model, on real processes: `site/purge-takes-links-to-sealed-files-in-use.py`.

**How it showed.** A link to a sealed reference was removed 4 s after it was read.

**Cause.** No read moves a sealed file's times, and only its names inside the tree were spared.

**Mend.** `--unused-for` spares every name of a sealed file. When the tree is removed, its files count as just read.

**Test.** `a_link_to_a_sealed_file_is_not_taken_for_unused`.

**Cost.** A purge by use frees no name of a sealed file.
