# D21. A removed tree is never freed, if an open file was renamed into it

State: mended

**How it showed.** A file was opened, moved into a tree, and closed after that tree had been sealed and removed. The tree stayed.

**Found by.** The author of the last mend of [D10](bug-D10-removed-tree-stays.md), by reading.

**Cause.** A rename moves the kernel's name with no look-up, so the mount did not know that the file had one in the tree.

**Mend.** That of D10: the mount notes a rename's new name too. A reviewer found that it cannot tell which file a caller that it cannot see has renamed. It then notes the name with its directory.

**Test.** The case `removed_tree_stays_for_a_file_renamed_into_it`, and `removed_tree_stays_for_a_file_renamed_by_an_unseen_caller`. Each failed without the mend.

**Cost.** See D10.

**Review.** The case fails on the old program and passes. Trees were also freed whose open file had come by an exchange, a link, two renames, a rename of its directory, io_uring or another node. At `abacfb2` they were not, after a plain rename, on a mount that cannot see its callers.

**Review of the later mend.** The unseen caller's case fails on the old program and passes. By reading, a directory notes at most 16,384 such names, and an open file that was given a later one would still keep its tree.
