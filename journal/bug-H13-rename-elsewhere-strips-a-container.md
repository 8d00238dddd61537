# H13. Another node's rename strips a container's read-only bind

State: partly mended

**How it showed.** A container had a read-only bind inside its work directory. Another node renamed that, the old name was looked up here, and the files under the bind became writable.

**Cause.** In `fuse_dentry_revalidate`, every answer but the same node id, EINTR and ENOMEM makes the entry invalid. `d_invalidate` then detaches all mounts below it, in every namespace. The two errors go to the caller as they are, and no notice of FUSE's moves an entry.

**Mend.** When a look-up finds that a directory has left its name, the mount searches every namespace's table for mounts inside it (`mount/src/mount_points.rs`). If there are any, the helper looks the directory up at its new place, which moves the entry with its mounts ([C15](bug-C15-rename-sees-an-old-ancestor.md)). The waiting look-up still must not hear the truth, since the kernel would drop the entry where it now is. If its call asks for attributes next, it is told that the name is good and then made to walk again, as for [C6](bug-C6-getcwd-fails-after-own-rename.md). Any other call gets EINTR, and works when it is repeated.

**Test.** The cases `rename_elsewhere_strips_a_container`, which fails without the mend, and `mounts_inside_survive_every_use_of_the_old_name`.

**Cost.** A request when a directory's old name is looked up, and mostly a search of `/proc`.

**A second mend.** A search was kept for up to 2 s, and one that failed counted as finding nothing. Each is now made afresh, and a failure counts as mounts. The case `a_bind_that_is_newer_than_the_last_search_survives_a_rename` lost 20 of 20 binds without that.

**What is left.** The EINTR, from a first `mkdir`, `chmod`, `rename` or the like of the old name: by the source above, the only other answers detach the mounts or let the call act on the moved directory. `old_name_of_a_directory_with_mounts_gives_eintr` is expected to fail. And by the code, mounts are still detached if they are in a namespace with no process that the mount can see; if the new place is outside the mount, as in `a_bind_survives_its_directorys_visit_outside_the_mount`, which is expected to fail too; or if the entry cannot be moved within 30 s, as when two such directories are exchanged. The log then says so. A mount without `CAP_SYS_PTRACE` sees no other namespace's mounts, and no stacks, so it has none of this mend. [381](381-binds-that-cannot-follow.md) says why the old name is not refused for good.

**Review.** Somebody else renamed a directory with a job but no mounts inside from another node, 60 times, and made and moved the old name here. No call failed, so the EINTR is only for directories with mounts inside, and is better than a bind that goes in silence.

**Checked in the kernel's source.** `fuse_dentry_revalidate` spares the entry after EINTR and also after ENOMEM, which would be no better an answer.
