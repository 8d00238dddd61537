# D3207. Removing a sealed tree strips a running container's binds

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** Within seconds of `seal --remove`, all that a container had mounted inside that tree was gone. The job read the image's sample in place of its data, with no error.

**Cause.** To let go of the tree, the mount invalidated all its names every 2 s, also those that led to mounts.

**Mend.** It first searches for mounts, and leaves the tree alone while any lies inside, or if the search fails. In a tree that was lost in an eviction, names that lead to mounts only expire.

**What is left.** The first mount inside a tree that is already removed can be lost, if it is made between a search and its notices. That was not staged.

**Test.** `a_container_keeps_its_binds_when_its_sealed_tree_is_removed` fails on `425f5d2b`, on Linux 6.1 too.

**Cost.** A search of `/proc` every 2 s while the node holds a removed tree.
