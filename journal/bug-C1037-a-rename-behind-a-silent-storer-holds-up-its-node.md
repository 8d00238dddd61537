# C1037. A rename that waits for a silent storer holds up its node's other renames

State: mended

**How it showed.** It came with [341](341-no-change-goes-past-a-silent-storer.md). A file that a silent node has used through `O_RDWR` is moved to another rank's directory. For up to 45 s, the mover's node can then use neither directory, nor rename between any two.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** The kernel keeps both directories' locks, and the mount's lock for renames, until the request is answered. Another rank's transaction does not say what it does to a file, so it recalls the pages.

**Mend.** A rename leaves a file on its rank if another node can store to it, as it does a large one (`namespace/src/changes/rename.rs`). And a participant recalls no pages for a share that keeps each file's version and size (`rank/src/txn/participant.rs`).

**Test.** `a_rename_that_waits_for_a_silent_storer_holds_up_no_other_job`, which fails without the mend. It gave each bystander 6 s, which a busy machine could miss, though they take 0.1 s at a load of 190. The bug's wait ends only with the eviction after 45 s, so they now get 30.

**Cost.** Such a file goes on needing its old rank.
