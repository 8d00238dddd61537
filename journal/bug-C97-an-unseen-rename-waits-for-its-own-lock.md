# C97. A rename by a caller that the mount cannot see can wait 10 s for its own lock

State: mended

**How it showed.** A call waited 10 s in a race of names. Staged, a job renames a file into a directory that it has open. Another node has renamed that directory, and linked the file there. The rename takes 10.2 s, and its answer is right.

**Cause.** To tell whether a look-up ends a rename, the helper walks to its directory and probes that ([C35](bug-C35-unseen-callers-both-win-a-rename.md)). If a name on the way is out of date, the kernel must lock its parent to look it up anew, and the rename has that lock.
The mount waited 5 s for the walk, and as long again for the probe (`mount/src/kernel/unseen.rs`).

**Mend.** The mount first checks each name on the way itself, and again every 0.2 s while the helper walks (`is_way_to` in `mount/src/ops/moves.rs`). If one is out of date, or the kernel has dropped its entry, the helper has no way, and is not waited for.
A helper that is merely slow still is. Such a walk also no longer makes the kernel drop the entry of a directory that is in use.

**Test.** The case `an_unseen_callers_rename_waits_for_its_own_lock`, by hand since it has a time limit. Its two renames now take 0.2 s each.

**Cost.** A look in the client's cache for each directory on the way, up to 64, before each probe. Not measured.

**Review.** On real processes, the case's renames took 10.3 s each on the old program, and 0.2 s on the new. Nothing else was tried.
