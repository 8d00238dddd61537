# C2. A living directory lists as empty on one mount, for good

State: mended

**How it showed.** A directory was moved aside by one node just as another removed or replaced that name. On the second node it stayed empty, and `rsync --delete` from it emptied a backup.

**Cause.** After `rmdir` or a replacing `rename`, the kernel marks as dead the directory that it had looked up. The rank had removed whatever had the name by then.

**Mend.** The change names the directory that the kernel looked up, and the rank refuses it if the name holds anything else ([A10](bug-A10-killed-jobs-rm-lands-late.md)). The mount then answers ESTALE, and gives the kernel's second walk a stand-in, which it may kill. If the kernel has no walk left, the program gets ESTALE and nothing has changed.

**Test.** The cases `published_directory_kills_the_old_one` and `living_directory_is_dead_on_one_mount`.

**Cost.** One more walk and request when the race is lost.

**Review.** Four threads on two mounts made, removed, renamed, listed and changed the modes of three directories at random, in about 1,400 calls. None gave ESTALE or another error that a disk would not.
