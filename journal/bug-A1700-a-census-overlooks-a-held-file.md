# A1700. A census overlooks a held file beside open directories

State: mended

**Found by.** The mender of [A1328](bug-A1328-a-purge-takes-a-file-that-is-only-bound.md), a model, by reading.

**How it showed.** A job held a removed file by `O_PATH`, and had removed directories with extended attributes open. The file was purged.

**Cause.** The client searches the mount's claims by halves. The mount joined four lists, each in order, and did not sort the whole.

**Mend.** The client sorts what it is given (`also_hold`).

**Cost.** None.

**Test.** The case `a_held_file_outlasts_a_census_that_also_names_open_directories`, which fails without the mend.
