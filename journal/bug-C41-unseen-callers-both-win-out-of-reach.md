# C41. Unseen callers both win a rename where the helper cannot go

State: mended

**How it showed.** As [C35](bug-C35-unseen-callers-both-win-a-rename.md), with a queue that was closed to a squashed root. Both claimants were told that they had won 4 of 100 tasks.

**Cause.** A second after a probe had failed, the mount took the directory to be free of renames as of that moment. So one loser's timer cleared a later rename that was between its look-ups.

**Mend.** A failed probe now clears only a look-up that came at least a second after the file was last found elsewhere (`mount/src/kernel/unseen.rs`).

**Test.** The case `unseen_callers_both_win_where_the_helper_cannot_go`, which fails without the mend.

**Cost.** By the code, such a caller's `open` in such a directory can give ESTALE while another link to the file is looked up every second. That was not tried.

**Review.** Somebody else raced two such mounts for 40 directories, and each was won once. They also opened a file there six times while its other link was looked up three times a second, and got no ESTALE.
