# H331. Long access lists fill a mount's memory

State: mended

**How it showed.** Directories were made under a default list of 511 entries. The mount that made them, and one that only called `stat`, each grew by 14 KB for every one, to over 1,100 MiB at 80,000. Any user can do that.
At the mount's limit of 786,432 inodes it would have come to 11 GB.

**Found by.** A trial of the longest lists.

**Cause.** The mount keeps the last attributes of each inode that the kernel knows, and they now include the lists. It had the kernel forget some only by their number.

**Mend.** An inode counts as many times as its lists take the memory of a plain one. In the same trial the mounts stopped growing at 900 to 940 MiB, from 60,000 directories on.
As before, a kernel older than Linux 6.18 cannot be asked, and forgets inodes only when the machine is short of memory. The rank grew to 840 MiB either way, which is within its cache of 1 GiB.

**Test.** `inodes_with_long_access_lists_are_pruned_before_they_take_more_memory_than_plain_ones`. The trial above ran with and without the mend.

**Cost.** Eight bytes for each known inode. Inodes with long lists lose their cached pages sooner.

**Review.** An inode was weighed only at a look-up. Files that got their lists through the descriptor that made them, as with `cp -a`, were never weighed: the mount grew steadily, to 1,189 MiB at 150,000.
It is now weighed after every change of what is known of it (`a_list_that_comes_after_the_look_up_is_weighed_too`).
