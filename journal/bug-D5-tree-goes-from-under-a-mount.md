# D5. A removed tree vanishes under a mount of one of its directories

State: mended

**How it showed.** It did if the credential was confined well below the top, or if the directory was moved into the tree after it was mounted.

**Cause.** The mount climbed from its root once, when it started, and stopped at the first refusal.

**Mend.** A mount claims each removed tree that a census names until it has asked its root's rank which tree the root lies in. A confined credential may ask that of a directory in its path.

**Test.** The case `removed_tree_goes_from_under_a_mount`.

**Cost.** A new query, once for each removed tree and each mount of a subdirectory. Such a tree is freed a round later, and not while that root's rank is down.

**Review.** Somebody else read the mend, and saw the case pass with it and fail with the old program.
