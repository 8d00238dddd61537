# H3320. An import after a listing undoes users' work

State: partly mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** After `--listing`, a user removed one file and closed another with `chmod 600`. `--tree` brought the first back, and opened the second.

**Cause.** A listing writes no record of its names.

**Mend.** A listing gives each file the same time of access and of change. If those have parted, later than the source's last change, and its rights are not the listing's, the name fails. **Removed names still come back.** Going by the source's ctime was considered: a listing may be partial, so a name that it lacked would be left out for good. The mend is for the listing to write records, as A2373 needs too.

**Test.** `an_import_after_a_listing_undoes_no_chmod` fails on `425f5d2b`. `an_import_after_a_listing_brings_back_no_removed_name` is expected to fail.

**The attack on the mend.** A second tester's `touch` after the `chmod` made the two times equal again. The rule no longer looks at the time of access, so a source whose rights changed between `find` and the listing fails its name too.
