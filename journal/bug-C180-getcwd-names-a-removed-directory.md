# C180. `getcwd` names a moved directory that its own node has removed

State: a limit of FUSE

**How it showed.** In a review of [C95](bug-C95-rmdir-of-a-moved-directory-gives-estale.md), whose mend brought it. Another node moved a job's directory to another parent, and the job's node removed it there. `getcwd` then gave the path from before the move, even after the job had used a relative path. Before that mend it gave ENOENT. Making a name inside gives ENOENT, as it should.

**Cause.** That `rmdir` is given a node of its own, so the kernel's entry at the old place stays until that name is looked up. The same has always followed a removal by another node.

**Mend.** The helper looks the old name up, at which the kernel drops the entry (`drop_entry_if_removed` in `mount/src/ops/moves.rs`). It does so before such an `rmdir` is answered, which waits a second for that at most.
It also does so when a job uses a relative path in a directory that any node has removed. If the parent has gone too, no path leads there, and a notice drops the entry instead.

**What is left.** `getcwd` sends no request ([C15](bug-C15-rename-sees-an-old-ancestor.md)). So after another node's removal it gives the old path until the job has used a relative one. It also goes on doing so if anything is mounted inside, or if a directory above has been renamed as well.

**Test.** The cases `getcwd_names_a_moved_directory_that_was_removed_here` and `getcwd_names_a_directory_that_another_node_removed`, which fail without the mend. `getcwd_alone_names_a_directory_that_another_node_removed` is expected to fail.

**Cost.** One more look-up for each `rmdir`, mostly from the client's cache. Not measured.

**Review.** On real processes, both cases fail on the old program and pass on the new. By reading, the notice goes only to a parent that has been removed, so it cannot drop a living name. Nothing else was tried.

**The proof was checked again** in [489](489-checking-the-proofs-about-names.md). The rest stays listed, with its case, and gets no further mend.
