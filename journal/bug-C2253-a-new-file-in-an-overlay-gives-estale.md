# C2253. A new file in an overlay gives ESTALE for good, at a name that another has just left

State: mended

**Found by** a tester, which is a model, on real processes, as it tried the mends of [C1706](bug-C1706-a-file-renamed-twice-in-an-overlay-gives-estale.md). **It is a regression:** 5 runs of 5 failed, and none of 4 on `52e42752`. The likely commit is `23f75092`, which is C1706's second mend.

**How it showed.** With no fault, a job in a writable overlay repeated `mv x y; mv y x; echo > y`, while others called `stat` on both names. Within 100 rounds the new `y` could be neither read, written nor replaced, and it stayed so once the others had gone (P86).
It passes with nobody looking, and with the layers on a local disk. `mv x y; echo > x` passed too.

**Cause,** by reading, and not traced. A look-up of the new file's entry is taken for one of the file that had left that name: by `last_departed`, or because a late answer has put the old file back at that name in `file_entries`. `renamed_from` (`mount/src/kernel/departures.rs`) then answers with the old file. The kernel drops the new one's entry, which the overlay keeps. A `create` does not end a departure, as a rename to that name does (`note_arrival`).

**Mend.** That second mend is undone, and kept as a patch beside C1706's entry. The bug that it mended takes a pause of the mount, and this one took no fault.

**Cost.** That part of C1706 is open again.

**Test.** `a_new_file_at_a_name_just_left_in_an_overlay_stays_readable`, which fails with the patch.
