# C81. A path gives ESTALE if another node moves its last directory and changes the owner of one above

State: mended

**How it showed.** In seed 156011 of [journal 156](156-an-outside-check-after-the-second-mends.md), on a mount with `default_permissions`, one `opendir` gave ESTALE.
Another node had just moved that directory, and a third changed its new parent's owner during the call.

**Cause.** As far as the record and the code show, since it was not staged again: the kernel walks a path only once more after ESTALE, and two mends each counted on that walk.
The kernel's move of its entry ([C15](bug-C15-rename-sees-an-old-ancestor.md)) failed and used it up. The check of the parent then saw a new owner, and asked for another.

**Mend.** That check asks for no walk of a thread whose move may just have failed (`mount/src/kernel/permissions.rs`).

**Test.** `a_thread_that_may_be_walking_again_after_a_failed_move_is_not_told_to_walk_once_more`.

**Cost.** As after any ESTALE, that thread gets no second walk for up to a second, which guards against the kernel's dropping an answer with new permissions.
