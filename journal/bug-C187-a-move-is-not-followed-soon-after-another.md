# C187. A move is not followed within a second of another

State: mended

**How it showed.** Seed 13 of the differential test stopped at step 1,593. A rename of a moved directory into its own subtree gave EACCES, where ext4 gives EINVAL.

**Found by.** The differential test.

**Cause.** For a second after a thread might have been given ESTALE, all its calls were taken to be on their second walk. So a moved directory that it found got a second node id, and the first an alias ([C15](bug-C15-rename-sees-an-old-ancestor.md)).
The kernel then does not see that one name lies below the other, and finds another fault first. The alias was seen in a staging of that seed's steps, and not in the run itself.

**Mend.** A thread that is seen to wait in another call is forgotten at once (`mount/src/kernel/stale.rs`). An alias that has another cause can still change which of two errors such a rename gives.

**Test.** The case `a_move_is_not_followed_soon_after_another`, which fails without the mend. Seed 13 now passes 1,700 steps.

**Cost.** A read of `/proc` each time that the mount needs to know, within that second. Not measured.

**Review.** On real processes, the case fails before the mend, and passed seven times of seven with it. Seed 13 was not run again.
