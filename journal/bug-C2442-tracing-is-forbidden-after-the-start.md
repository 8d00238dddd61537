# C2442. `..` is old if tracing is forbidden after the mount has started

State: mended

**Found by.** The author of [488](488-a-mount-sees-its-callers-or-does-not-start.md), a model, by asking what its proof leaves out.

**How it showed.** As [C2441](bug-C2441-under-yama-dot-dot-leads-to-the-old-parent.md), if a site hardens a node while its mount runs: `rm ../result` removed the old parent's file.

**Cause.** A stack that could not be read counted as that of a call which is not walking.

**Mend.** Such a call may be walking, so it waits for the move. If that takes over 5 s it gets ESTALE (`mount/src/live/moves.rs`). A snapshot has no moves, and no longer looks for any.

**Test.** `dot_dot_follows_a_move_though_tracing_was_forbidden_after_the_start`, which fails without the mend.

**Cost.** None while the mount can trace. Otherwise it is slow, and should be mounted again once tracing is allowed.
