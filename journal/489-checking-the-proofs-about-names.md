# 489. Checking the proofs about names

A study sorted the open bugs. Some have no mend on stock FUSE, and some are no wrong answer. A model that had not written it checked those about names and callers, against the source of Linux 6.12 and the mount's.

## No mend on stock FUSE
These stay listed, each with its case.

| Bug | The claim | Checked |
|---|---|---|
| C14 | The kernel grants a directory's `flock` alone | Holds. `fuse_dir_operations` has neither `flock` nor `lock` |
| C1030 | A cached read after it sends no request | Holds. `fuse_cache_read_iter` asks only beyond the end, or with `FUSE_AUTO_INVAL_DATA`, which was tried. A recall does not help, since the read comes before the other node's write |
| C6, C63, C186 | Any answer but the old id drops the entry | Holds, but for EINTR and ENOMEM, which fail the call instead |
| H13's EINTR | Only those two errors spare an entry | Holds, by the same line |
| C15 | `getcwd` asks nobody, and no notice moves an entry | Holds. None of the seven notices does |
| C180 | As C15 | Holds only for an exact mend. A notice can drop the entry, so a lease on every directory would narrow it, but not on a silent node |
| C33 | `setattr_prepare` comes before any request | Holds. The one way round was a mount without the kernel's checks, which has gone |
| C160 | `__d_unalias` only tries its locks | **Holds in part.** It does. But the mount chooses to risk that, since a new node id would detach mounts or leave `..` wrong. The one ESTALE in 200 was never traced, and has not come since |

## No wrong answer
| Bug | Evidence | Now |
|---|---|---|
| C37 | A confined credential is promised to reach nothing outside its path | Closed. The case demands EACCES |
| D18 | Promise S1 says that a sealed tree never changes, and names the link count | Closed. The case demands 1 inside and 2 outside |
| C38 | ELOOP comes before any change, at a depth that no path reaches | Closed, as a limit |
| C181 | The directory has been removed and purged, which is what ESTALE means | Closed. The case allows no other error |
| C62 | inotify does not report other machines' changes on any network file system | Closed. The cases that the event comes in the end stay |
| C94 | The rename has not returned, so either count is in order. Promise 6 is about names and files' links | Closed. Its scene stays, to show the lag |
| A1328 | Nobody has used the covered file for the purge's whole age. `vfs_unlink` detaches another namespace's mount on a disk too | Closed. The case demands that it goes |
| H1415 | Whoever may rename the file may replace it, which strips the bind on ext4 too | **Does not hold.** `vfs_rename` does strip it. But then the container can write only to the new file, and here to the one that the bind guarded. It stays listed, and [487](487-refusing-what-cannot-be-kept.md) has what was tried |
