# C2521. A busy directory's old mode refuses a walk

State: mended, unless the helper cannot reach the directory

**How it shows.** As in [C2520](bug-C2520-an-old-mode-lets-a-walk-through.md), but the other node opens the directory. A walk from a descriptor or a working directory gets EACCES once: in 22 of 368 tries with a change every few milliseconds, and in 1 of 500 with one each second. Nothing is changed.

**Cause.** That of C2520. The mount can refuse in the kernel's place, but cannot allow. By the same cause, `access(".", R_OK)` might succeed by an old mode, which was not seen.

**Tried.** [A notice between the two walks](bug-C2521-a-notice-between-two-walks.patch), which has the kernel drop all older answers. The case failed as before, I think because its thread seldom gets a second walk. It might help where changes are rare, which was not measured.

**Mend.** The mount cannot allow in the kernel's place, but it can have the kernel take the new mode from somebody else first. For a second after other rights were told, a request for a directory's attributes waits while a notice drops all older answers and the helper walks into that directory.
Whichever answer the kernel then keeps is new. `-o noacl` already had that step for its wide modes (`make_keep_mode`), so the mend is one more call of it, and a notice for a stranger's list now makes the helper ask again. It covers `access(".")` too.

**Cost.** One errand of the helper's for each change of a directory's rights that this node meets within a second of its last look. No other call makes another trip.

**What is left.** The helper needs a path from the mount's top or from a bind. If the directory is covered or has been detached, or the helper takes over 2 s, the walk is made twice as before.

**Test.** `a_busy_directory_that_another_node_opens_refuses_nobody` was refused 6 times in 389 on `968c2e3c`.
