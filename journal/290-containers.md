# 290. Containers

**The problem.** An overlay could not have its writable layer on a mount, there was no `O_TMPFILE`, and root of a user namespace could not write in its own read-only directory ([C581](bug-C581-containers-are-refused.md)).

## Capabilities
A request names only a user and a group, and the rank checks every change.

| Option | Verdict |
|---|---|
| Trust the kernel's own check, and repeat a refused call as root | No, on paper. Another node can put a stranger's file at that name between the two checks |
| Repeat it as the file's owner | No. An owner is refused by its own mode too, and cannot give a file away |
| **Send the capabilities and the namespace's ranges of ids** | Chosen. The rank applies Linux's rule to whatever it finds |

They are read from `/proc` only after a refusal, so no other call pays. A caller is stored in deposits and can gain no field, so they follow its groups. Capabilities outside a namespace still count for nothing, as documented.

An overlay acts with its mounter's credentials, which `/proc` does not show, and makes files under its caller's ids. The kernel's stack says that an overlay is asking. If the request's user is the namespace's root, it gets all that root has. Any other gets only what making a file needs: its own files, a directory of mode 0, and whiteouts.

## Files without a name
| Option | Verdict |
|---|---|
| A hidden name that `close` removes | No. A dead node would leave it for ever, and its directory could not be removed |
| An orphan that may be linked | **Loses data.** Its first census can end before another node opens it by its new name, and would then count for its removal. That is now the planted breach `UnnamedIsAnOrphan` |
| **A mark on the inode, and a kind of purge that only makes it an orphan** | Chosen. A scratch file costs two censuses |

The simulator found that a link from another rank waited for ever, since a participant refused any link to a file with none.

## Overlays
A rename and its whiteout are one record. Two requests could have shown a lower file again after a crash.

The kernel first refused the mount for lack of `d_type`. It reads its directory only once, and our first answer had only the two dots. They now come with the first page, which also saves every listing a trip.

The first 800 random steps agreed with tmpfs, and three of the next four seeds did not: after `link(a, b); unlink(a)`, `b` gave ESTALE for good. `ovl_dentry_revalidate_common` checks the entry that the overlay's *inode* first had, and `ovl_revalidate_real` turns a failure into ESTALE without dropping anything.

| Option | Verdict |
|---|---|
| Answer that look-up with the old node | No, on paper. A look-up does not say which node the kernel has, and `dpkg` gives the name to a new file at once |
| Guess it from the caller's path | No. Symbolic links and calls with two paths defeat it |
| Entries that never expire | No. An unlink expires them, and the layer would be stale when it is used directly |
| **Refuse a second name under an overlay** | Chosen. It is a clear error before any harm |

For the same reason an overlay is given no stand-ins. A walk that loses two races with a rename still gives ESTALE; three jobs that replaced and read one name met that within 90 rounds.

## Review
A non-author attacked it for about 25 minutes on real processes, against tmpfs, and mended [C540](bug-C540-a-file-named-in-an-overlay-cannot-be-read.md). Nothing was lost or stale.
- **Held:** seven runs of 700 random writes, appends, mappings, truncations and renames in an overlay, with sparse copies, `metacopy`, root squash, moves and killed holders. `fsync`, `syncfs` and `umount` of the overlay, each before a loss of power.
  Pauses, an eviction and killed jobs. Files without a name beside quotas, a seal, a backup, a removed directory and a confined credential.
- **Capabilities,** in 1,176 combinations on each kind of mount: Linux asks `CAP_FOWNER` to map only the owner, where we want the group too. `CAP_CHOWN` alone may give away a set-user-id file here, which loses the bit. Nothing else was allowed that tmpfs refuses.
- **Still refused:** a name whose hard link was in the layer beforehand, once that is removed; and `RENAME_WHITEOUT` with `RENAME_NOREPLACE`.

Writable overlays were later refused, and their code deleted ([487](487-refusing-what-cannot-be-kept.md)).
