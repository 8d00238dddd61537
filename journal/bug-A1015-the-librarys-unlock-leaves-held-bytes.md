# A1015. On a full store the library's unlock passes on nothing, and its bytes later cover the next holder's

State: mended

**How it showed.** `rankfs_flock(LOCK_UN)` gave 0 at once. Another node read the old table, wrote and synced, and the older bytes then landed on top.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** For files other than the locked one, the library only tried a commit, and dropped its error.

**Mend.** It hands them over as a mount does: it waits for room, or makes the bytes late if their writer has had the error.

**Test.** `the_librarys_unlock_waits_for_room`, which fails on `938540b6`.

**Cost.** The unlock waits for room, as the guide said.
