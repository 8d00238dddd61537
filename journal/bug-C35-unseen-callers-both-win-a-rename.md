# C35. Two renames of one file still both succeed for callers that the mount cannot see

State: open

**How it showed.** Two mounts each ran in a PID namespace of its own, as in a container that serves the host. While another process used each, both claimants were told that they had won 34 of 300 tasks.

**Cause.** The mend of [C1](bug-C1-two-renames-both-succeed.md) follows each thread's look-ups by its number. The kernel gives all these callers the number 0, so any other request hides the pair.

**Mend.** None has been tried. The mount could remember the recent names of each inode for such callers, in place of the last look-up. Meanwhile run the mount in the host's PID namespace, or claim with `RENAME_NOREPLACE`.

**Test.** The case `callers_that_the_mount_cannot_see_both_win_a_rename`, which is expected to fail.

**Cost.** None.
