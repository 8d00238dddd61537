# C25. A tree's own mount grants an `flock` that another mount holds

State: mended

**How it showed.** A file of a sealed tree was locked through an ordinary mount. The tree's own mount granted the same exclusive lock.

**Cause.** That mount had asked the kernel to tell it of no openings. So it could not have ended their locks, and left them to the kernel.

**Mend.** It hears of each file's opening and its end, and takes an `flock` at the rank as any mount does. Record locks stay with the kernel: nobody can open a sealed file for writing, so none can conflict.

**Test.** `the_kernel_keeps_a_sealed_tree_and_nothing_changes_what_it_shows`, and the case `sealed_mount_ignores_others_flocks`. That test demanded no trips for a warm read on such a mount, and now demands exactly two.

**Cost.** Two trips out of the kernel for each file that is opened there, and none to a rank. The time was not measured, and the figures in `docs/benchmarks.md` are from before. An `flock` there waits while its rank is down.

**Review.** Someone who did not write it looked for a way back to no trips, and found none. Once a mount has declined OPEN, `fuse_file_put` sends no RELEASE, and `locks_remove_flock` calls the file system only for a lock that the kernel itself keeps. So nothing would tell the mount that an `flock` had ended. The test's two trips are exact, and stay.
