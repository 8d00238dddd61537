# H8. With `default_permissions`, a call just after another node's `chmod` is wrongly refused

State: mended

**How it showed.** One node opened up a file that another was writing. Straight afterwards, a stranger on the second could not open it.

**Cause.** The kernel asks for the mode before each check, but drops the answer if the inode was touched meanwhile, and judges by the old one.

**Mend.** `mount/src/kernel/permissions.rs` notes when a mode or an owner differs from what the kernel was last told. The look-up of a file that is open then waits, for 2 s at most, until the helper has touched it, since the kernel always keeps that answer. Where nothing writes, only one late answer can be in the way, so a look-up and a check are enough. A walk's first directory has no look-up, so just after such a change the kernel is made to begin that walk again.

**Test.** The case `kernel_judges_by_the_old_mode`. No test stages the late answer for a directory.

**Cost.** A touch after each such change of an open file. For a second after another node's `chmod` of a directory in use, each thread begins one walk twice.

**Review.** A reopening through `/proc/self/fd` has no look-up, and was still wrongly refused in 43 of 127 rounds. Now the kernel's check of an open file waits for the touch too, if the mount can read stacks. The case `kernel_judges_a_reopening_by_the_old_mode` fails without that. Both cases now make at least 20 rounds, since a loaded machine made as few as two.
