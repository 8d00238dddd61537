# C38. A directory cannot be moved to a place over 4,096 levels deep

State: partly mended

**How it showed.** A move into a directory 4,200 levels deep gave ELOOP. Nothing was changed.

**Cause.** To rule out a cycle, one task climbs from the new parent and keeps all that it reads locked until it commits. Its budget allows 4,096 levels.

**Mend.** If the climb is too long, a directory with no others inside is moved all the same, since it can be above none. Its count of links stays locked instead (`namespace/src/changes/rename.rs`).

**What is left.** A directory with others inside. The climb would have to go in steps and keep its locks between them, or each move of a directory would have to raise a count that such a climb checks. Neither was built: no path of `PATH_MAX` bytes reaches half that depth. Copy and remove instead.

**Test.** `only_a_directory_with_no_others_inside_can_be_renamed_into_a_place_that_is_too_deep` among the simulator's scenes. The case `move_to_a_very_deep_place_fails` is expected to fail.

**Cost.** None.

**Review.** Somebody else saw the scene fail without the mend. It still demands the refusal for a directory with another inside.
