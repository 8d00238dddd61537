# D10. A removed tree is never freed, if a file was opened before the seal

State: partly mended

**How it showed.** The file was closed after the removal, and the tree stayed.

**Cause.** The kernel kept the file's name, and so its directory and the top. The mount dropped only the names of directories from before the seal.

**Mend.** It drops those of such files too. It knows only the last name by which a file was found, so it also asks the kernel to let go of each unused file that has been found by several.
A kernel before Linux 6.18 cannot be asked that. There the mount lists those directories of the tree that the kernel has, and drops each name of such a file.

**Test.** The cases `removed_tree_stays_for_ever`, `removed_tree_stays_for_a_file_last_found_outside_it` and `removed_tree_stays_on_an_older_kernel`. The last gives the mount an older version in the kernel's greeting, and failed without the listing. No older kernel itself was tried.

**Cost.** Not measured.

**What is left.** On an older kernel, such a tree still stays until memory is short if the mount may not list it: for a confined credential whose path it has left, or a squashed one and a private directory. The case `removed_tree_stays_on_an_older_kernel_that_may_not_list_it` stages the second, and is expected to fail.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
The second case was also seen to fail with the program from before its mend. The listing came after this review.

**Review.** Of the listing. The three cases passed. With a squashed mount and the older version, the tree was freed in 4 s if its directory could be listed, and not in 60 s if it was private.
