# A44. After `umount -f`, a job reads on while its lock is free

State: mended

**How it showed.** A job had a file locked and mapped when its mount was aborted. Another node got the lock at once, while the job could still read the old pages.

**Cause.** The mount closed its client as soon as the kernel's connection had gone. After that the kernel fails every call, but nothing can make it drop mapped pages.

**Mend.** The mount's process stays, with its locks, for as long as a process in one of their jobs has a shared mapping of that mount.

**Test.** The case `job_reads_its_mapping_after_a_forced_unmount`.

**Cost.** Those locks last until the job has ended. Killing the mount's process frees them at its eviction, and then nobody is left to stop the job from reading.

**Review.** A job with only a private mapping does not keep its lock after `umount -f`, as tried on a real cluster. That was left, since such a mapping need never show later changes.
A later change lets the look at `/proc` take any time, where the locks had been freed after 2 s. That was read, and the case still passes, but no test stages so slow a look.
