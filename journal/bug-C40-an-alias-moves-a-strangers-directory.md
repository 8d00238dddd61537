# C40. A user can move a stranger's directory in the kernel's tree

State: mended

**How it showed.** It came with the mend of [C15](bug-C15-rename-sees-an-old-ancestor.md). An ordinary user renamed their own working directory, through another node, to `.rankfs-moved-N`, where N was the inode number of a stranger's directory. The stranger's `getcwd` then gave a path in the user's directory, though its true parent was closed to the user.

**Cause.** The helper walks to a moved directory's new name, and the mount took any name of that form from the helper for an alias, wherever it was.

**Mend.** The helper is given an alias only in the directory's true parent. And an alias ends in a keyed hash, so that nobody can take its name first (`mount/src/kernel/moves.rs`).

**Test.** The cases `a_name_like_an_alias_moves_a_strangers_directory` and `an_alias_that_was_seen_moves_its_directory`. Both fail without the mend.

**Cost.** A request for the parent when an alias is made. Not measured.

**Review.** Somebody else read the mend for other ways to forge or borrow an alias, and found none. The fault that they found in aliases is [C91](bug-C91-a-dead-alias-changes-a-strangers-file.md).
