# G3445. A mount's helper stays in its caller's process group

State: mended

**How it showed.** Only in whole runs of the cases. Those of A1101 and A1108 failed twice, and one of A323 once, though each passed dozens of times alone. Each stops a mount, and for the first two that mount was seen to run again. `strace` showed SIGHUP and SIGCONT from the kernel.

**Cause.** The helper had come to start with the mount, before `rankfs mount` leaves its caller's group. So it stayed there, with its parent in another group. When such a process ends, and its group has no other tie to the session, the kernel takes the group for newly orphaned, and signals it if any member is stopped. The helper would also have got whatever was sent to that group. No release had this.

**Wrong guesses.** That `client list` had shown nobody to evict, that the mount had found no loop device, and that a case had signalled a process number that was used again.

**Mend.** The helper gets a group of its own, as the keeper does.

**Test.** `a_mount_leaves_no_process_in_its_callers_group`, which fails without the mend.

**Cost.** None is expected, and none was measured.
