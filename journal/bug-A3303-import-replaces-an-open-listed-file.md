# A3303. An import replaces an open file that a listing has brought

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A job had such a file open and locked. The import replaced it, and the job's synced result went to a file with no name.

**Cause.** The import held that a file without contents cannot be in use.

**Mend.** Every replacement goes through the rank's census, whatever the old file's kind.

**Test.** `an_import_spares_an_open_file_that_a_listing_has_brought`. It fails on `425f5d2b`.
