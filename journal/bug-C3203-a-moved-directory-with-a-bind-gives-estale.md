# C3203. A moved directory with a bind or a lock gives ESTALE on a busy node

State: mended, but for a rare ESTALE after a swap

**Found by.** A tester, which is a model, on real processes.

**How it showed.** After [H3201](bug-H3201-a-move-on-a-busy-node-strips-a-bind.md)'s move, 400 of 400 reads by the new path failed, for users outside the container too. So they did for a directory with an `flock`.

**Cause.** Such a directory must keep its node id. So both of the kernel's walks tried to move its entry, and both found a lock taken.

**Mend.** The second walk waits at its first check, which holds no lock, until the helper has moved the entry. It also waits for any other directory with mounts that has moved, since there is no third walk ([690](690-following-a-move-on-a-busy-node.md)).

A tester then got ESTALE in 19 rounds of 20 where such a directory had taken another's name, since the old name used up the second walk. That walk now waits in the same way.

**What is left.** The tester's random moves on a busy node gave one ESTALE in 292 rounds, to one of several look-ups at once after a swap between two parents. No bind was lost. It was not traced, and has no case.

**Test.** The three cases of C3203 in `cases/mounts/guarded_binds.py`. Two fail on `425f5d2b`, and the third with the first mend alone.

**Cost.** A search for mounts after each try that has failed.
