# D10. A removed tree is never freed, if a file was opened before the seal

State: partly mended

**How it showed.** The file was closed after the removal, and the tree stayed.

**Cause.** The kernel kept the file's name, and so its directory and the top. The mount dropped only the names of directories from before the seal.

**Mend.** It drops those of such files too. It knows only the last name by which a file was found, so it also asks the kernel to let go of each unused file that has been found by several.

**Test.** The cases `removed_tree_stays_for_ever` and `removed_tree_stays_for_a_file_last_found_outside_it`.

**Cost.** Not measured.

**What is left.** A kernel before Linux 6.18 cannot be asked that. There the second case should fail, and the tree stay until memory is short. It was not run on one.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
The second case was also seen to fail with the program from before its mend.
