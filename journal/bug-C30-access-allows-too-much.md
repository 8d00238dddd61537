# C30. `access` says yes to what an `open` refuses

State: partly mended

**How it showed.** With `default_permissions`, which is now root's default, `access` goes by the mode alone. So it allows writing to a sealed file or under a read-only credential, and anything to a squashed root. The `open` is still refused.

**Cause.** `fuse_permission` sends no ACCESS request then, and its GETATTR does not say which rights are wanted. FUSE has no way to mark an inode as immutable.

**Mend.** A mount with a read-only credential is now a read-only mount, so there the kernel says no. The rest is the price of [H7](bug-H7-kernel-checks-nothing.md), which was worse. A mount with `-o nodefault_permissions`, or a sealed tree's own, answers rightly. The rights that are wanted could be read from `/proc/PID/syscall`, at the price of that reading in every check of such a file. That has not been tried.

**Test.** The case `access_allows_what_an_open_refuses`, which is expected to fail, and `open_heeds_the_limits_of_the_credential`, which fails without the read-only mount.

**Cost.** None.
