# C2521. A busy directory's old mode refuses a walk

State: open

**How it shows.** As in [C2520](bug-C2520-an-old-mode-lets-a-walk-through.md), but the other node opens the directory. A walk from a descriptor or a working directory gets EACCES once: in 22 of 368 tries with a change every few milliseconds, and in 1 of 500 with one each second. Nothing is changed.

**Cause.** That of C2520. The mount can refuse in the kernel's place, but cannot allow. By the same cause, `access(".", R_OK)` might succeed by an old mode, which was not seen.

**Tried.** [A notice between the two walks](bug-C2521-a-notice-between-two-walks.patch), which has the kernel drop all older answers. The case failed as before, I think because its thread seldom gets a second walk. It might help where changes are rare, which was not measured.

**Test.** `a_busy_directory_that_another_node_opens_refuses_nobody` is expected to fail.
