# A11. A killed job's truncation empties a file that was published afterwards

State: mended

**How it showed.** A job was killed while its `open` with `O_TRUNC` waited for a holder that had hung. Another node renamed and synced the file. The truncation was then sent to the successor, and emptied it.

**Cause.** Only changes with no size were abandoned with their caller. A truncation relied on naming the file's version, which a rename leaves as it is.

**Mend.** Truncations, holes and allocations are abandoned like any other change: they happen only if a rank has them already.

**Test.** `a_killed_jobs_truncation_or_hole_happens_only_if_a_rank_has_it_already`, and the case `killed_jobs_truncation_empties_a_published_file`.

**Cost.** None.

**What that left.** A holder that was only slow still ran the request that it had been sent, unless the file's contents had changed. A model that reviewed the mends showed the loss by renaming the file's directory: `review/killed-jobs-truncation-empties-a-published-file.py`.

**Second mend.** [A change expires](350-a-change-expires.md), and a mount keeps its killed job until then. The case is `a_killed_jobs_truncation_spares_a_file_whose_directory_was_published`. For the library, see [A1103](bug-A1103-a-killed-library-programs-change-lands-late.md).
