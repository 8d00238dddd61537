# A29. A file that is bound into a container vanishes after it is replaced

State: mended

**How it showed.** One file was bound into a container, and another node renamed a new version over it. Twenty seconds later it could not be read.

**Cause.** Only openings held an inode. The kernel uses the source of a bind mount, or an `O_PATH` descriptor, without opening it.

**Mend.** The mount answers the census itself. It claims each candidate that the kernel still has, and asks the kernel to forget those that it is not using (`mount/src/kernel/unlinked.rs`).

**Test.** The case `bound_file_vanishes_after_it_is_replaced`. Only a real kernel shows it.

**Cost.** A file that another node has looked at is freed one round later, which is about 4 s.

**On older kernels.** Linux before 6.18 cannot be asked to forget an inode. The mount first searched `/proc` for binds and `O_PATH` descriptors there, which missed those that it cannot see, and a bind whose file was last found under another name.
It now keeps whatever the kernel has, as on a new one, and has the old names looked up in vain ([410](410-files-that-are-used-without-being-open.md)). The case `an_older_kernel_keeps_just_the_removed_files_that_unseen_jobs_hold` fails without that.

**Review.** The case passed, and failed with the old program. The mend let a stuck mount be evicted: see [A51](bug-A51-stuck-mount-is-evicted-by-a-census.md).

**Review.** Of the search on older kernels, with a mount that was given an older version. The case failed on the old program and passed on the new. Of 302 removed files that the kernel had, only the two that were bound in other namespaces were left after 35 s.
Those could be read, though their names had a space, a backslash, a newline or ` (deleted)`, and they were freed once their binds had gone.

**Checked in the kernel's source.** `fuse_notify_prune` is the only notice that drops an unused inode by its number.
