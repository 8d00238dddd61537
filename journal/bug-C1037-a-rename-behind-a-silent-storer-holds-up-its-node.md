# C1037. A rename that waits for a silent storer holds up its node's other renames

State: open

**How it showed.** It came with [341](341-no-change-goes-past-a-silent-storer.md). A file that a silent node has used through `O_RDWR` is moved to another rank's directory. For up to 45 s, the mover's node can then use neither directory, nor rename between any two.

**Found by.** A tester of the mend, a model that wrote none of it.

**Cause.** The kernel keeps both directories' locks, and the mount's lock for renames, until the request is answered. Another rank's transaction does not say what it does to a file, so it recalls the pages.

**Mend.** None. To let it pass, the storer's mark would have to stay, or go with the file.

**Test.** `a_rename_that_waits_for_a_silent_storer_holds_up_no_other_job` is expected to fail.

**Cost.** None.
