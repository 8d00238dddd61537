# H281. A descriptor can show an access list that another node has changed

State: open

**How it showed.** A file or a directory is open, and the kernel has fetched its list. Another node changes that. `fgetxattr` and `acl_get_fd` then give the old list, until an `fstat`, a look-up or a check of permission on this node.
The same goes for the default list of a directory whose name is permanent. Nobody is *judged* by the old list: each check fetches it anew. `getfacl`, `cp`, `tar` and `rsync` call `stat` first.

**Found by.** Reading `fs/fuse/acl.c`, and then the case.

**Cause.** With `FUSE_POSIX_ACL` the kernel answers such a call from its own copy, which has no lifetime. A mount with `nodefault_permissions` or `noacl` does not have the fault.

**Why it is open.** Only a notice makes the kernel drop its copy, and the same notice makes it discard every answer about that inode's attributes that is on its way. One with each list would leave checks going by old modes ([H8](bug-H8-kernel-judges-by-the-old-mode.md)), and
readers by old sizes, which is worse. One with each change would need a lease on everything that is open. Neither was built. It is of one kind with [C33](bug-C33-new-owner-cannot-fchmod.md).

**Test.** The case `descriptor_shows_an_old_list`, which is expected to fail. The differential test calls `fstat` first.

**Review.** A second reader found no sound mend either. The kernel keeps every answer but an error, and a program's request looks just like that of a check, which must not fail.
