# A1328. A purge takes a file that is held only by `O_PATH` or a bind mount

State: open

**Found by.** It was known, and only documented.

**How it showed.** A file that nobody has opened for the purge's whole age is removed although a container has it bound. The bind then gives ESTALE.

**Cause.** The kernel tells the mount of neither. It keeps any file that has a name, so that it still has the inode proves nothing.

**Mend.** None was built. Each node would have to search every process's descriptors and mounts for each batch, or drop each candidate's name from its kernel and see which inodes stay, which detaches the very binds. Any read through the bind counts as ever.

**Test.** `a_purge_spares_a_file_that_is_only_bound_somewhere`, which is expected to fail.
