# A removed tree keeps a hidden name

**Problem.** A sealed tree must lose its name in one step, and yet stay whole for the jobs that run from it. Every other part of a rank assumes that a directory with
entries has a name and a parent: shadows, migrations, drains, the confinement of credentials and `rankfs check`.

**Options.**

| | |
|---|---|
| Detach the top, like an unlinked file | Rejected on paper. Each of those parts needs a case for a tree with no parent, and the old parent can be removed meanwhile |
| **Rename it into the root, under a name with a slash in it** | No request can name it. Listings skip it, the root does not count it, and all the rest sees an ordinary directory |

The price is that a removal needs rank 0. That rank also takes the census which decides when the tree can go, and this suits it: every client that has walked a path has a session there, and it is never drained.

**Confined credentials.** They are judged by the path of what they ask for, so the rename would have put a running job's software outside its own path. The hidden name therefore ends in the old path,
and the check expands it. If that path is too long for a name it is cut and ends in a NUL, so that what lies below can never pass for another path. A credential that is confined deeper than the cut loses the tree at its removal.

That made a leak. A page of a listing says where the next one starts, which is just before the first name that it has not shown. So a listing of the root could give away the old path of
a stranger's tree. A page that ends among the hidden names now goes on after them all.

**Taking it apart.** I first meant one cursor to walk the tree through the queue of purges. But each time that it crossed to another rank it would have waited for a round of that queue, 4 s at least, which is hours for a
spread directory. Instead each directory has a row in the table that migrations use, so they are emptied side by side and a successor finds them by looking. The last subdirectory to go has its parent looked at again.
Marks stay in force until their own inode is reached, so nothing can be added to a tree that is half gone.

**What is left.** Whoever owns the top can remove the whole tree, even if root sealed it with other users' files inside. Nothing lists the removed trees that are still held, or who holds them.
