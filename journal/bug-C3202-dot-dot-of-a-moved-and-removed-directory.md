# C3202. `..` of a directory that was moved and then removed is its old parent

State: mended, but `..` gives ESTALE after a move and a removal

**Found by.** A tester, which is a model, on real processes.

**How it showed.** Another node ran `mv project/job trash/; rm -r trash/job`. The job's `rm ../result` then removed `project/result`. On a disk it looks in `trash`.

**Cause.** A removed directory has no path, so it could not be followed. The error of finding its path was taken to mean that `..` was right.

**Mend.** [C3200](bug-C3200-dot-dot-leads-to-the-old-parent-on-a-busy-node.md)'s watch refuses `..` unless the kernel's parent is known to be the true one. For a removed directory that is known if this node removed it there, or if its rank says so to a new query, `LastParent`. A mount keeps a removed directory that a process is in from being purged until it has that answer ([690](690-following-a-move-on-a-busy-node.md)).

**What is left.** After a move and a removal, `..` gives ESTALE where a disk leads to the last parent.

**Test.** `dot_dot_is_refused_after_a_move_and_a_removal` fails on `425f5d2b`. The two other cases of C3202 show that `..` still works after a removal in place. The comparison with a local disk tolerates that ESTALE, and only for a directory that was moved as well.

**Cost.** A query at level 3. A directory that a node's kernel still has when another node removes it is purged a census or two later, and that node searches `/proc` once in each such census.
