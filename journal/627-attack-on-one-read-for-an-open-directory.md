# 627. An attack on the one read for an open directory

A model that had not written them read three changes: the one read that shows an open directory unlocked ([C2542](bug-C2542-an-open-directory-slows-each-request.md)), the check of the names above a directory just after its look-up, and the recall of a log's followers beside its lines. It ran real processes for about two minutes on a very busy machine, with a build from just before they landed, and again with the one that did. That is no full attack, and the recall was only read.

**Locks on directories.** Jobs on two nodes each added to a counter eight times under an `flock` of its directory, after enough requests for the mount to have learnt their descriptors. No update was lost in 15 variants:
- The lock was taken through the first descriptor, or through a copy after that was closed.
- The closed number was left free, or was taken by another directory, by an `O_PATH` opening of the same one, or by an opening that was then listed.
- The opener took the lock, with or without the flags for listing, or its child did.

**Deep paths.** The check of the names above could have cost the square of a path's depth in requests. It does not: the first `stat` from another node at depths of 5, 20 and 70 made 20, 51 and 144 requests, against 15, 43 and 143 before.
Ten more at a depth of 70 took 57 ms against 23 in the first run. My guess is that the names are not lent yet, and that the fast path follows only 64 such levels.
