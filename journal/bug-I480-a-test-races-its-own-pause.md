# I480. A test races its own pause

State: mended

**How it showed.** At a load of 260 on 32 cores, `one_of_two_dead_ranks_serves_all_but_the_names_in_doubt` never got its 400 prepared transactions. Its renames had reached their ranks 3 s after the voter was paused.

**Cause.** The test's. A rank rightly begins no transaction with a peer that has been silent for 3 s, and the renamer opened its sessions, which wait for the disk, only after the pause.

**Mend.** It opens them before. No limit, load or assertion has changed. A pause of 3.5 s put in at that place gives the same failure.
