# D10. A removed tree is never freed, if a file was opened before the seal

State: mended

**How it showed.** The file was closed after the removal, and the tree stayed.

**Cause.** The kernel kept the file's name, and so its directory and the top. The mount dropped only the names of directories from before the seal.

**Mend.** It drops those of such files too, and so remembers each name by which the kernel may have a file. Beyond 16,384 names for one file it asks the kernel to let go of the file instead, which only Linux 6.18 and later do.
An earlier mend knew only the last name, and on an older kernel listed the tree to find the others. That failed where the mount might not list it, and missed [D21](bug-D21-removed-tree-stays-for-a-renamed-file.md).

**Test.** The cases `removed_tree_stays_for_ever`, `removed_tree_stays_for_a_file_last_found_outside_it`, `removed_tree_stays_on_an_older_kernel` and `removed_tree_stays_on_an_older_kernel_that_may_not_list_it`. The last two give the mount an older version in the kernel's greeting. No older kernel itself was tried.

**Cost.** A mount keeps each further name of a file that was linked or renamed, until the kernel forgets the file. Not measured.

**Review.** Of the earlier mends. Somebody else read them, and saw the first two cases pass with them and fail without.

**Review.** Of the last mend. The four cases pass, and the last fails on the old program. For other ways into a tree, see D21.
