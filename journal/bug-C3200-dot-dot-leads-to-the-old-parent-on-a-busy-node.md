# C3200. `..` leads to the old parent on a busy node

State: mended

**Found by.** A tester, which is a model, on real processes.

**How it showed.** Three jobs made and removed files in `running`. Another node ran `mv running/job done/`. Half a second later that job's `echo mine > ../summary` overwrote the synced `running/summary`, in 39 rounds of 40. So it did beside renames between other directories, after a move out of a mount with `root=`, and after a move to a path of over 4,096 bytes.

**Cause.** To move an entry, `__d_unalias` only tries the old parent's lock and the mount's lock for renames. Other jobs hold those for whole trips to a rank. After five failures the walk went on in the old tree, unless the helper had no way there. That refusal also went by the call's own path, so it could not see a `..` in a symbolic link.

**Mend.** Two rules ([690](690-following-a-move-on-a-busy-node.md)). While the kernel finds a lock taken, walks that could take one wait at their checks, until the helper's try succeeds (`kernel-cache/src/names/pauses.rs`). And a thread that passes the check of a directory which has left, or may have, is watched. If its next request is about the old parent, it waits for the move and walks again, or gets ESTALE (`mount/src/live/moves/climbs.rs`).

**What is left.** In a directory that cannot be followed, two other calls look like a climb, and get ESTALE too. One is a rename whose second path begins in the old parent. The other is an `open` with `O_PATH` within 10 s of a symbolic link, which may end in `..` with no further request.

**Test.** The four cases of C3200 in `cases/names/old_parents.py`, and the jobs of the comparison with a local disk (`differential/src/jobs.rs`). All fail on `425f5d2b`.

**Cost.** Changes in the old parent, and the node's renames, wait until those that were ahead of them have ended. If a lock's holder is stuck they wait 0.5 s in vain, and 3 s at most in any case ([C3217](bug-C3217-a-pause-holds-up-bystanders.md)). A call that climbs then waits for that holder.
