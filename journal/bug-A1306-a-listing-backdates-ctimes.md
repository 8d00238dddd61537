# A1306. A purge takes what a listing has just imported

State: mended

**Found by.** A tester, which was a model, on real processes: `tools/purge-takes-what-a-listing-has-just-imported.py`.

**How it showed.** `--unchanged-for 30d` removed empty files and symlinks a second after their import.

**Cause.** `import --listing` gave each inode its mtime as its ctime.

**Mend.** The ctime is the time of the import, for `--generate` too. So is a listed file's time of access, since a listing does not say when it was read. Another tester found that.

**Test.** `what_a_listing_has_just_brought_is_not_unchanged_for_a_month`.

**Cost.** Imported files that were old at the source stay for a purge's whole age.
