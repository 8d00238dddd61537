# C502. A walk waits for the recall of thousands of names

State: mended

**How it showed.** A mount had lent 3,000 names in one directory. After another node's `chmod -R`, one `stat` through that directory took 5.2 s. One `openat2` there took 5.1 s with no change at all. The machine's load was over 100.

**Cause.** A check waits until no name in its directory is in doubt, and names are recalled one by one. A call that the mount did not know put all of them in doubt.

**Mend.** At most 128 names are lent in one directory, and a busy one takes the place of the oldest. `openat2`, `fchmodat2`, the calls on extended attributes and those that bind and move mounts are known.

**Test.** `a_walk_waits_for_the_recall_of_few_names`, which counts trips and fails without the mend.

**Cost.** In a directory with more busy directories than that, a step into one of the others takes its three trips.
