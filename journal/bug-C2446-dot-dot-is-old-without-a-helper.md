# C2446. `..` is old if the mount cannot start its helper

State: mended

**Found by.** A model that attacked [488](488-a-mount-sees-its-callers-or-does-not-start.md). `bec01b4e` has it too.

**How it showed.** A mount was at its limit on descriptors. After another node's move, `rm ../result` removed the old parent's file.

**Cause.** A move that could not be followed refused the call only if the helper had no path to the new place. And a failed look at the call counted as a path with no `..`.

**Mend.** The call gets ESTALE also if the helper cannot run for lack of descriptors, threads or memory, and such a failed look counts as `..` (`mount/src/live/moves.rs`).

**Test.** `dot_dot_is_right_or_refused_if_the_helper_cannot_start`, which fails without the mend.

**Cost.** One more errand, only after a move that could not be followed. A call can still wait for as long as the mount has no descriptor at all.
