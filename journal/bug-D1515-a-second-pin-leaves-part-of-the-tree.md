# D1515. A second pin leaves part of the tree on the first pin's rank

State: mended

**How it showed.** `pin /p 1` was interrupted, and `pin /p 2` exited with 0. A subdirectory of 300,000 files ended on rank 1.

**Found by.** A tester, which is a model, on real processes.

**Cause.** A subdirectory that has yet to follow its parent is on a rank that keeps no shadow of the top, so the new order never reaches it.

**Mend.** If a rank that still forwards to the directory is migrating, `pin` moves the tree, waits for that rank, and gives its order again. At first it waited before the order, and a tester of the mend showed that another tree's stalled migration then kept it from moving anything.

**Test.** The case of D1515, which failed on `938540b6`.

**Cost.** The tree moves twice.
