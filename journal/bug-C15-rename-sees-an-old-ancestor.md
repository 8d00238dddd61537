# C15. A legal rename fails after another node's move of an ancestor

State: a limit of FUSE

**How it showed.** A process had `outer/inner` open, and another node moved `inner` out. Moving `outer` into that descriptor then gave EINVAL.

**Cause.** `lock_rename` judges by the kernel's own tree, and `do_renameat2` fails if the source's entry is the ancestor that it found. The mount is not asked.

The same old tree gave `..` the old parent, and `getcwd` the old path.

**Mend.** The kernel's tree now follows other nodes' moves (`mount/src/ops/moves.rs`). No notice moves an entry, but `d_splice_alias` does when a look-up finds a directory's node id at a new place. Such a look-up now gets that id, and a new one only if the kernel could not take its locks. And when the kernel checks the directory at which a walk begins, the mount checks each name above it, up to 64. If one has left, the walk waits until the helper has looked it up at its new place. If the kernel has a second entry there by then, the first is moved beside it, under an alias that `getcwd` shows and that works as a path.

**Test.** The cases `rename_sees_an_old_ancestor`, `kernels_tree_follows_another_nodes_move` and `job_follows_a_directory_that_a_rename_found_first`. The differential test now uses `.` and `..`, and no longer excuses such a rename, where the kernel checks permissions. It found the need for the alias. `jobs_work_on_while_their_directories_are_moved_about` races all this from two nodes.

**Cost.** A relative path costs a look in the client's cache for each directory above its start. So it now waits for shadows while a rank above is down, as a path from the top does, but for 5 s at most. Not measured.

**A second mend.** A mount that cannot read stacks now holds a walk too. A check under a lock that the helper needs can then wait for 5 s. At first every loser of a race to rename a directory did, so a directory that its thread has just looked up is now passed over. `a_mount_that_cannot_read_stacks_follows_a_move` fails without the mend. On any other mount, a call whose path has `..` in it waits for as long as the move takes to find.

**A third mend.** That passing over lasted a second, so on such a mount `cd job; rm ../x` still took the old parent's file after a move. It showed when [C2054](bug-C2054-dot-dot-is-old-when-only-a-bind-is-left.md)'s case was run untraced. A look-up that is followed at once by that directory's check was no rename's, and no longer counts. `dot_dot_follows_a_move_just_after_chdir_on_a_mount_that_may_not_trace` fails without that. In 150 races to rename a directory, no call took over 0.06 s. A descriptor from `O_PATH` has no such check, and still has that second.

**What is left.** `getcwd` sends no request (`fs/d_path.c` reads only the entries), so it is old until the job has used a relative path or somebody the new name: `getcwd_alone_gives_the_old_path` is expected to fail, and it answered while the mount's process was stopped. So a `git status` that began straight after such a move failed once. No mend of that exists. Nor is there one without `default_permissions`, where `..` sends no request either. The tree also stays old for a caller that the mount cannot see, or if the new place is outside the mount.
While the kernel has a directory twice, a rename of it into its own subtree that is also forbidden gives EACCES, where ext4 gives EINVAL. [C187](bug-C187-a-move-is-not-followed-soon-after-another.md) made that rarer.

**Tried and failed.** To wait only 50 ms for the names above, and then rest: on a loaded machine the differential test found a wrong `..`. To take it for granted that the kernel had moved an entry, unless the next look-up showed otherwise: that race then gave an ESTALE. A place now stays in doubt until the kernel has asked about the directory there.

**Review.** Somebody else killed rank 0, and then a rank in the middle, for two minutes with no standby, and stopped rank 0 for one. Jobs that used relative paths on a healthy rank, busy or idle until then, got no error and waited no longer than one that used whole paths: 1.3 s at most, on a loaded machine. `relative_paths_go_on_while_the_ranks_above_are_down` keeps that. A job whose directory had been moved from or to the dead rank waited 5 s once, and by the code does so again every ten minutes. 300 relative paths cost under ten requests, on a squashed or a confined mount too. An alias is not listed, and a closed parent closes it. But it could be forged ([C40](bug-C40-an-alias-moves-a-strangers-directory.md)), and changes missed it ([C42](bug-C42-changes-of-an-alias-miss-its-directory.md)). It means nothing on another node, as the old path did not. pjdfstest passed its 8,798 tests afterwards.

**Checked in the kernel's source.** `getcwd` calls only `d_unlinked` and `prepend_path`, and `fuse_notify` has no notice that moves an entry.

**Since [488](488-a-mount-sees-its-callers-or-does-not-start.md)** no live mount serves a caller that it cannot see or trace, and the kernel always checks permissions. What is said above of such mounts has ended, and their cases have gone.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
