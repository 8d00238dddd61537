# D10. A removed tree is never freed, if a file was opened before the seal

State: mended

**How it showed.** The file was closed after the removal, and the tree stayed.

**Cause.** The kernel kept the file's name, and so its directory and the top. The mount dropped only the names of directories from before the seal.

**Mend.** It drops those of such files too.

**Test.** The case `removed_tree_stays_for_ever`.

**Cost.** Not measured.

**What is left.** The mount knows only the last name by which a file was found. If that is a link outside the tree, the tree stays until the kernel is short of memory.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
