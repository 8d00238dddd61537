# H13. Another node's rename strips a container's read-only bind

State: a limit of FUSE

**How it showed.** A container had a read-only bind inside its work directory. Another node renamed that, the old name was looked up here, and the files under the bind became writable.

**Cause.** In `fuse_dentry_revalidate`, every answer but the same node id, EINTR and ENOMEM makes the entry invalid. `d_invalidate` then detaches all mounts below it, in every namespace. The two errors go to the caller as they are, and no notice of FUSE's moves an entry.

**Mend.** When a look-up finds that a directory has left its name, the mount searches every namespace's table for mounts inside it (`mount/src/mount_points.rs`). If there are any, the helper looks the directory up at its new place, which moves the entry with its mounts ([C15](bug-C15-rename-sees-an-old-ancestor.md)). The waiting look-up still must not hear the truth, since the kernel would drop the entry where it now is. If its call asks for attributes next, it is told that the name is good and then made to walk again, as for [C6](bug-C6-getcwd-fails-after-own-rename.md). Any other call gets EINTR, and works when it is repeated.

**Test.** The cases `rename_elsewhere_strips_a_container`, which fails without the mend, and `mounts_inside_survive_every_use_of_the_old_name`.

**Cost.** A request when a directory's old name is looked up, and mostly a search of `/proc`.

**A second mend.** A search was kept for up to 2 s, and one that failed counted as finding nothing. Each is now made afresh, and a failure counts as mounts. The case `a_bind_that_is_newer_than_the_last_search_survives_a_rename` lost 20 of 20 binds without that.

**A third mend.** A directory that cannot be followed is parked under an alias, with its mounts ([412](412-moving-a-bound-entry.md)). And root's mount needs no `CAP_SYS_PTRACE` to find them: it tells namespaces apart by their tables. `a_bind_survives_its_directorys_visit_outside_the_mount`, `binds_survive_an_exchange_of_their_directories` and `a_bind_survives_a_rename_on_a_mount_that_may_not_trace` fail without that.

**What is left.** The EINTR, from a first `mkdir`, `chmod`, `rename` or the like of the old name. No mend exists: by the source above, the only other answers detach the mounts or let the call act on the moved directory. `old_name_of_a_directory_with_mounts_gives_eintr` is expected to fail.
Mounts are still detached if their namespace has no process in the mount's `/proc`: `a_bind_survives_a_rename_on_a_mount_that_cannot_see_the_container` is expected to fail. Such a mount gets the same requests with and without them, so it could keep them only by giving EINTR for every directory's old name. They also go if the directory cannot be parked within 30 s, or if it has left the mount and its old parent is removed.

**Tried and failed.** A directory that an unseen caller had looked up counted as having mounts inside ([the patch](bug-H13-unseen-means-mounts.patch)). That case then passed. But on such a mount every caller is unseen, so a plain `mkdir` of a name from which another node had moved a directory gave EINTR, 20 times of 20, with nothing mounted. That would fail ordinary jobs on every such mount, so it stays out.

**Review.** Somebody else renamed a directory with a job but no mounts inside from another node, 60 times, and made and moved the old name here. No call failed, so the EINTR is only for directories with mounts inside, and is better than a bind that goes in silence.

**Checked in the kernel's source.** `fuse_dentry_revalidate` spares the entry after EINTR and also after ENOMEM, which would be no better an answer.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.

**Since [691](691-no-answer-detaches-a-mount.md)** the mounts stay after the 30 s too, and when the old parent is removed ([H3205](bug-H3205-other-answers-detach-mounts.md)). The EINTR is left.
