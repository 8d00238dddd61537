# C1402. On a squashed mount, `..` leads to the old parent

State: mended

**Found by.** A model that tested the release, with `user/squashed-mount-keeps-the-old-parent.py`.

**How it showed.** Another node moved a job's working directory within a home of mode 700. `rm ../result` then removed the old parent's file, and `getcwd` stayed old.

**Cause.** The mount asked as root whether the directory had left, and took the refusal for no. The helper, which makes the kernel follow a move, walked as root too.

**Mend.** Whatever the mount reads in a directory for itself goes through `Client::for_itself`. If root is refused because it is squashed, that asks again as a user who is let in: the owner, a member of the group, or one whom the list names. A credential can speak for any of those anyway. The helper's look-ups, the renewal of loans, `rmdir`, and sealed trees' listings and holds use the same.

**Review.** A model that attacked the mends. The new path was found by listing, which nobody may do in root's directory of mode 711. A rank now tells a directory's name to whoever may use that directory (`Query::OwnName`). A squashed credential that guesses numbers learns such names by that, but it could enter those directories before. The case is `a_squashed_mount_follows_a_move_below_a_directory_that_only_root_may_list`.

**Test.** The case `a_squashed_mount_follows_a_move_in_a_private_tree`, which fails without the mend.

**Cost.** On a squashed mount, a second look for each such read, which the cache mostly answers. Not measured.
