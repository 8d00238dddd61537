# C1653. A task gets EDEADLK for a directory that only its parent has locked

State: partly mended

**Found by.** A tester (a model), on real processes. It came with the mend of [C14](bug-C14-directory-flock-is-local.md).

**How it showed.** A driver locked one directory, its task another, and a second node's job both.

**Cause.** All of a job's locks counted as kept by whichever of its processes waited.

**Mend.** Only those count of which the waiter has a descriptor itself. So a circle through a parent that waits for its child is not found, unless the child has inherited the descriptor. If it has, it can get EDEADLK although the parent would have unlocked.

**Cost.** A look at the waiter's descriptors every 2 to 3 s.

**Test.** The case of C1653, which is the tester's.
