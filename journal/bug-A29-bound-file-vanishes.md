# A29. A file that is bound into a container vanishes after it is replaced

State: partly mended

**How it showed.** One file was bound into a container, and another node renamed a new version over it. Twenty seconds later it could not be read.

**Cause.** Only openings held an inode. The kernel uses the source of a bind mount, or an `O_PATH` descriptor, without opening it.

**Mend.** The mount answers the census itself. It claims each candidate that the kernel still has, and asks the kernel to forget those that it is not using (`mount/src/kernel/unlinked.rs`).

**Test.** The case `bound_file_vanishes_after_it_is_replaced`. Only a real kernel shows it.

**Cost.** A file that another node has looked at is freed one round later, which is about 4 s.

**On older kernels.** Linux before 6.18 cannot be asked to forget an inode, and dropping the name instead would hit the file that has it now. There the mount searches every namespace's table for binds, and keeps the removed files that it last found under a name which is bound.
That costs one more round for each removed file that the kernel has, and a search of `/proc` for each such round. Other removed files of the same name stay too, until the kernel forgets them.
No such kernel was at hand. The case `bound_file_vanishes_on_an_older_kernel` gives the mount an older version.

It also searches all processes' descriptors for those with `O_PATH`, and keeps their files. A search that fails keeps them all. The case `file_that_is_held_by_its_path_vanishes_on_an_older_kernel` fails without that.

**What is left.** By reading: a descriptor or a bind that the mount cannot see, and a bind whose file was last found under another name.

**Review.** The case passed, and failed with the old program. The mend let a stuck mount be evicted: see [A51](bug-A51-stuck-mount-is-evicted-by-a-census.md).

**Review.** Of older kernels, with a mount that was given an older version. The case failed on the old program and passed on the new. Of 302 removed files that the kernel had, only the two that were bound in other namespaces were left after 35 s.
Those could be read, though their names had a space, a backslash, a newline or ` (deleted)`, and they were freed once their binds had gone.

**Checked in the kernel's source.** `fuse_notify_prune` is the only notice that drops an unused inode by its number.
