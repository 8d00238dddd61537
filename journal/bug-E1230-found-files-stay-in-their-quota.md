# E1230. A file in lost+found stays charged to the tree that it has left

State: mended

**Found by** a tester (a model).

**How it showed.** After a repair, a tree's quota counted a file that its users could neither see nor remove.

**Cause.** The repair moved the file with its old quota trees.

**Mend.** It gives the file those that lost+found inherits from the root. A file that an older build has put there stays charged until it is moved or removed.

**Test.** `a_file_in_lost_and_found_leaves_its_trees_quota`.

**Cost.** None: it adds no request, wait or stored byte.
