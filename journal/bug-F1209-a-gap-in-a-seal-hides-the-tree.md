# F1209. After the repair of a gap among its marks, a sealed tree is empty or stale

State: mended

**Found by** a tester (a model).

**How it showed.** 16 bytes of a journal were damaged among the records of a `seal`. After `repair --yes`, the tree listed as empty, its files gave ESTALE, and `check` was content.

**Cause.** The record that publishes the seal had survived, and some that mark had not. A sealed tree shows only what has its complete mark. The repair made marks only for an inode whose row of them was missing.

**Mend.** Everything under a published top gets that seal's complete mark. A file keeps those of other trees. That holds on a sound rank too, so `repair` finds and mends a tree that an older build's repair has left so (`a_sealed_tree_gets_its_missing_marks_though_no_rank_is_damaged_now`). `check` [finds one too](bug-E2151-check-misses-a-sealed-trees-lost-mark.md).

**Test.** `a_sealed_tree_can_be_read_after_a_gap_among_its_marks`.

**Cost.** A repair checks the marks of every sealed tree. Not timed.
