# C180. `getcwd` names a moved directory that its own node has removed

State: open

**How it showed.** In a review of [C95](bug-C95-rmdir-of-a-moved-directory-gives-estale.md), whose mend brought it. Another node moved a job's directory to another parent, and the job's node removed it there. `getcwd` then gave the path from before the move, even after the job had used a relative path. Before that mend it gave ENOENT. Making a name inside gives ENOENT, as it should.

**Cause.** That `rmdir` is given a node of its own, so the kernel's entry at the old place stays until that name is looked up. The same has always followed a removal by another node.

**Mend.** None was tried. The mount could have the kernel drop the old entry, but that waits for the old parent's lock. The ESTALE of C95 was worse, so its mend stays.

**Test.** The case `getcwd_names_a_moved_directory_that_was_removed_here` is expected to fail.

**Cost.** None.
