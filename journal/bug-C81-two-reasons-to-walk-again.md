# C81. A path gives ESTALE if its last directory moves and one above gets a new mode or owner

State: mended

**How it showed.** In seeds 156011 and 156014 of [journal 156](156-an-outside-check-after-the-second-mends.md), one `opendir` each gave ESTALE, on a mount whose kernel checks permissions.
In the first, another node had just moved the directory, and a third changed its new parent's owner. In the second, the same mount was moving it, and another node had just changed its parent's mode.

**Cause.** As far as the records and the code show, since neither was staged again: an `open` walks its path only once more after ESTALE, and two mends each counted on that walk.
The check of a directory with new permissions asks for one. So does a failed move of the kernel's entry ([C15](bug-C15-rename-sees-an-old-ancestor.md)), and so does a look-up that was told that an old name is still good ([C6](bug-C6-getcwd-fails-after-own-rename.md)).

**Mend.** All three now ask `has_a_second_walk` first (`mount/src/kernel/moves.rs`). With none left, the check is simply answered, and the old name gives ENOENT.

**Test.** `a_thread_that_may_be_walking_again_after_a_failed_move_is_not_told_to_walk_once_more` and `a_misled_thread_that_is_on_its_second_walk_is_told_that_the_name_has_gone`.

**Cost.** As after any ESTALE, a thread whose move may have failed gets no second walk for up to a second. That walk guards against the kernel's dropping an answer with new permissions.

**Review.** Somebody else had two nodes move a directory to and fro, while one changed the modes of its parents and the other kept them busy. None of 233 openings, by path and by descriptor, gave ESTALE. That was not run without the mend, so it may not reach the fault.
