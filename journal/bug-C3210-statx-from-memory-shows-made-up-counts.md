# C3210. A `statx` from the kernel's memory shows old times, 1970 and two links

State: mended for a path, and open for a descriptor with `O_PATH`

**Found by.** A tester, which is a model, on real processes.

**How it showed.** In a `fuse-overlayfs` on a mount, a directory's mtime was one change behind, so Python could not import a new module. Another node's new link was from 1970.

**Cause.** That program reads all attributes with `AT_STATX_DONT_SYNC`, and so gets the last look-up's. A look-up asks no rank for counts, and adds a spare link.

**Mend.** The last look-up of such a call is answered with true counts (`with_true_counts`). A lent name has no look-up, so none is lent for a minute after each such call.

**Two mistakes.** The first mend read the caller's call at every look-up, which broke the budgets of five cases in `call_costs.py`. Now that is read only if the answer would have no times, or a directory's old ones, or if such a call has been seen within the minute. It also ended lending for good, so a tester's one `stat --cached=always` made every later walk dearer, from 9 trips to 15.

**What is left.** Until the mount has seen one such call, a file that it knows shows its last known times and two links, and a lent directory its last known times. Such a `statx` of a descriptor with `O_PATH` sends no request, and shows what an ordinary look-up gave. To fetch counts at every look-up would cost a request for each name in a busy directory, and wait for ranks that the walk does not need. `so_it_does_for_a_descriptor_that_only_names_its_file` is expected to fail.

**Test.** `statx_from_memory_shows_true_times_and_links` and `so_it_does_for_a_busy_directory` fail on `425f5d2b`.

**Cost.** One read of `/proc` for an inode's first look-up, and for each of a directory that has changed. While such calls go on, one for every look-up, and a trip more for each step of a path.
