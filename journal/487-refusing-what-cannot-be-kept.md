# 487. Refusing what cannot be kept

**The problem.** Three features had open bugs with no mend, and each half-mend had brought another bug.

| Feature | Open | Why no mend |
|---|---|---|
| An overlay's writable layer | C581, C1706, C2252, and empty core files | The overlay fails on a file for good once the kernel has dropped its entry. A look-up that overlaps a rename has no answer that is sure to keep it |
| A real `.snap` | F1409 | One `mkdir` must succeed for `tar`, and find the snapshots for `mkdir -p` |
| Export by NFS | [C2440](bug-C2440-a-mount-can-be-exported.md) | A handle is a node id, which lasts only while one kernel keeps the inode |

All three are now refused, before any harm.

## Overlays
The kernel tries `RENAME_WHITEOUT` in a writable layer as it mounts the overlay, and refuses a remote one that lacks it. So the mount gives EINVAL, and logs that `fuse-overlayfs` works. The ranks keep that kind of rename, since stored records have it.

`fuse-overlayfs` passed git, hard links, exchanges beside lookers, and a core dump of the disk's size (8,691,712 bytes). Lower layers gave the same answers as tmpfs in 800 random steps, under root's overlay and under a user's.

## `.snap`
Making, linking or renaming to that name gives EPERM. A real one that is already stored, or that comes by another way, still works and can be renamed. It now hides the snapshots in its directory by name too. Keeping that had cost every look-up a lock, to learn its parent's name.

## NFS
| Option | Verdict |
|---|---|
| **`FUSE_NO_EXPORT_SUPPORT`** | Chosen. From Linux 6.9 on, `name_to_handle_at` and `exportfs` fail at once. No NFS server was tried |
| Refuse the NFS server's threads | On paper. It would work on any kernel. But every request would need a look at its caller, and servers in user space would get through |

**The price.** An overlay wants handles for `index=on` and `xino=auto`, and falls back without them (`ovl_lower_dir`). The kernel has one test for both uses, so no flag keeps the one and refuses the other. Sealed trees are the usual lower layers, and could have been left out. But their node ids can be spare numbers, which another mount gives to other files, and an index that outlives the mount would then be wrong. That is by reading.

## A bound file's other names
The refusals of [381](381-binds-that-cannot-follow.md) go by the file, since an `open` does not say by which name it has come. So they also hit names that were never bound (C1419).

| Option | Verdict |
|---|---|
| Delete the refusals | It would open H1420 again, and binds in sealed trees. Those files have one name, so nobody is wronged there |
| Follow to whichever name is found next | Failed before ([H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md)): an old link takes the bind |
| Tell an old name by its directory's ctime | On paper. It proves nothing for a cache's directory, which changes all the time |
| **Refuse only a file with one name. Follow one with several if the kernel has had them all** | Chosen. Any other name is then surely new |

Two open cases now pass, and H1702's still does. **One thing is worse:** a file with a link that this node has never looked up loses its bind at another node's rename, and can then be written. It is listed under H1415.
