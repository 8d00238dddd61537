# C38. A directory cannot be moved to a place over 4,096 levels deep

State: closed: the rest is no wrong answer

**How it showed.** A move into a directory 4,200 levels deep gave ELOOP. Nothing was changed.

**Cause.** To rule out a cycle, one task climbs from the new parent and keeps all that it reads locked until it commits. Its budget allows 4,096 levels.

**Mend.** If the climb is too long, a small tree is moved all the same, since it cannot reach down so far. Its listings stay locked instead (`namespace/src/changes/rename.rs`).

**What is left,** after that attempt: a tree with over about 1,000 names above its leaves, or with inner directories on other ranks. The climb would have to go in steps and keep its locks between them, or each move of a directory would have to raise a count that such a climb checks. Neither was built: no path of `PATH_MAX` bytes reaches half that depth. Copy and remove instead.

**Test.** `only_a_small_tree_can_be_renamed_into_a_place_that_is_too_deep` among the simulator's scenes, and the case `move_to_a_very_deep_place_fails`. `move_of_a_large_tree_to_a_very_deep_place_fails` is expected to fail.

**Cost.** None.

**Review.** Somebody else saw the scene fail without the mend. That was the first mend, for a directory with no others inside.

**Closed** in [489](489-checking-the-proofs-about-names.md), with the evidence.
