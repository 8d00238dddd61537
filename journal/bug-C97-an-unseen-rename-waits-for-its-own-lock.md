# C97. A rename by a caller that the mount cannot see can wait 10 s for its own lock

State: open

**How it showed.** A call waited 10 s in a race of names. Staged, a job renames a file into a directory that it has open. Another node has renamed that directory, and linked the file there. The rename takes 10.2 s, and its answer is right.

**Cause.** To tell whether a look-up ends a rename, the helper walks to its directory and probes that ([C35](bug-C35-unseen-callers-both-win-a-rename.md)). If a name on the way is out of date, the kernel must lock its parent to look it up anew, and the rename has that lock.
The mount waits 5 s for the walk, and as long again for the probe (`mount/src/kernel/unseen.rs`).

**Why it is left.** The mount cannot tell such a walk from that of a slow helper, and to give up on that early fails an honest `open` with ESTALE. The helper would need a way to the directory that is no path. That was not tried.

**Test.** The case `an_unseen_callers_rename_waits_for_its_own_lock` is expected to fail.
