# D1515. A second pin leaves part of the tree on the first pin's rank

State: mended

**How it showed.** `pin /p 1` was interrupted, and `pin /p 2` exited with 0. A subdirectory of 300,000 files ended on rank 1.

**Found by.** A tester, which is a model, on real processes.

**Cause.** A subdirectory that has yet to follow its parent is on a rank that keeps no shadow of the top, so the new order never reaches it.

**Mend.** `pin` first waits for the migrations of each rank that still forwards to the directory.

**Test.** The case of D1515, which failed on `938540b6`.

**Cost.** The tree moves twice.
