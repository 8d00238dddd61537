# G2104. `mv file dir/` waits for a dead rank that it does not need

State: mended

**Found by** a tester (a model), on real processes. It came with the mend of [G1705](bug-G1705-one-waiting-rename-stops-all-others.md) for shadows, and was never released.

**How it showed.** `mv work/x/out project/` hung for as long as a rank with a subtree below `project` was down. It had taken 0.05 s.

**Cause.** `mv` first renames its source to `project` itself, and expects EEXIST. The rehearsal waited for the shadows of both names, whether or not the rename would be made.

**Mend.** It waits for shadows only if the flags, the target and the caller's rights say that the rename will be made (`mount/src/ops/rehearsals.rs`). A rehearsal that passes over a directory does not count for the thread's next rename, which is `mv`'s real one.

**Cost.** During an outage, such a failing rename is rehearsed at each step of its paths. Not measured. One that will fail for a rarer reason, such as a sticky bit, still waits first if its source lies above the dead rank's subtree.

**Test.** The case of G2104, which hung before.
