# H1707. An overlay misses an access list that follows a truncation

State: mended

**Found by.** A tester (a model), on real processes.

**How it showed.** On an open file that had just been emptied, setting a list waited for 60 s and gave EIO. A stranger could still write to it.

**Cause.** The mount did not know that the truncation had ended, and so had the kernel discard every answer, with the new mode.

**Mend.** That request has the file's lock, which proves that it has ended (`mount/src/ops/overlay_modes.rs`).

**Cost.** None.

**Test.** The case `a_list_closes_an_overlays_open_file_that_was_just_emptied`, which fails without the mend.
