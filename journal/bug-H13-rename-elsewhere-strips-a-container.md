# H13. Another node's rename strips a container's read-only bind

State: open

**How it showed.** A container had a read-only bind inside its work directory. Another node renamed that, the old name was looked up here, and the files under the bind became writable.

**Cause.** In `fuse_dentry_revalidate`, every answer but the same node id, EINTR and ENOMEM makes the entry invalid. `d_invalidate` then detaches all mounts below it, in every namespace. The two errors go to the caller as they are, and no notice of FUSE's moves an entry.

**Mend.** None. By that source, no true answer to the look-up itself keeps the mounts. Two steps together might, and neither has been tried for this. The look-up can be told that the entry is good and the next request failed, as for [C6](bug-C6-getcwd-fails-after-own-rename.md). And a look-up of the new name, by the helper, makes `d_splice_alias` move the entry with its mounts, which frees the old name. But the protocol does not tell a client a directory's new name, and a move to another parent fails whenever a lock is taken. Meanwhile, bind to places outside rankfs, or rename such a directory on its own node.

**Test.** The case `rename_elsewhere_strips_a_container`, which is expected to fail.

**Cost.** None.
