# H281. A descriptor can show an access list that another node has changed

State: mended

**How it showed.** A file or a directory is open, and the kernel has fetched its list. Another node changes that. `fgetxattr` and `acl_get_fd` then give the old list, until an `fstat`, a look-up or a check of permission on this node.
The same goes for the default list of a directory whose name is permanent. Nobody is *judged* by the old list: each check fetches it anew. `getfacl`, `cp`, `tar` and `rsync` call `stat` first.

**Found by.** Reading `fs/fuse/acl.c`, and then the case.

**Cause.** With `FUSE_POSIX_ACL` the kernel answers such a call from its own copy, which has no lifetime. A mount with `nodefault_permissions` or `noacl` does not have the fault.

**Mend.** The kernel keeps no list (`mount/src/kernel/acls.rs`). `__get_acl` puts a sentinel in the inode before it asks, and caches the answer only if that is still there. A notice removes it, so the mount sends one before each answer. No pause can spoil that.

Two readers had rejected this, because the notice also makes the kernel discard the attributes that are on their way, and checks would go by old modes ([H8](bug-H8-kernel-judges-by-the-old-mode.md)). But a discarded answer matters only if it has news.
So after a new mode or owner the notices wait, until a thread that was told it has come back or all are at rest, or for a second at most. A notice then spoils one answer, as a late one always could. Sizes were safe already, since writes discard answers in the same way.

**Test.** `descriptor_shows_an_old_list` and `a_path_with_no_look_up_shows_the_new_list`, which fail without the mend. `a_new_mode_counts_at_once_beside_readers_of_the_list` guards against H8's return, and passed before too.

**Review.** Six processes of another user were judged rightly 1.6 million times, through 2,300 changes of a list, mask, mode or owner on another node, and `fgetxattr` was fresh 450 times. But calls waited up to 1.3 s after such a change, where they had waited 0.02 s.

**Cost.** One more system call for each list that the kernel asks for, and no more trips. `fstat` and then `fgetxattr`, within a second of another node's `chmod` of an inode in use, waits 10 ms.

**After the review.** Calls waited the whole second after another node's `chmod`, if each waiting thread had had only one answer.
A notice now also goes once nobody has been told for 10 ms and none of those threads is runnable.
