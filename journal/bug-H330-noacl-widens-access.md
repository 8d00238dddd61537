# H330. With `noacl`, a list's mask lets its whole group in

State: mended

**How it showed.** On a mount with `-o noacl`, a private pipe that was shared with one colleague could be opened by its whole group. They could also watch such a directory and enter it, and `access` allowed what `open` refused.
So could a user whom a list shut out. Files' contents and directories' listings stayed closed.

**Found by.** A comparison of 21 kinds of call with ext4, on each kind of mount.

**Cause.** The kernel judges those calls alone, and there by the mode, whose group bits show the mask. The mount left them to it because it checks permissions.

**Mend.** Each check begins with a request for the attributes. Such a mount refuses that if the mode gives the caller more than the list does, unless the caller's stack shows that it is no check. So `stat` and `ls -l` still work.
The kernel keeps no attributes there for a sealed inode that has a list. Answering with a narrower mode would not do, since the kernel keeps one mode for all callers.

**Test.** The case `noacl_lets_in_whom_a_list_shuts_out`. Before the mend the member could do all that the owner could. It passes on Linux 6.1 too.

**Cost.** The request does not say which right is wanted. So on such a mount that caller also loses the rights that the list does give it. Nothing changes for inodes with no list, or on other mounts.

**Review.** Forty random lists on pipes and directories were tried by each kind of user, by path and through an older `O_PATH` descriptor. Nobody could do more than on ext4.
