# 410. Files that are used without being open

**The problem.** An `O_PATH` descriptor or a bind mount sends the mount no request. A purge took such a file's name ([A1328](bug-A1328-a-purge-takes-a-file-that-is-only-bound.md)), an eviction its contents ([A1108](bug-A1108-an-eviction-takes-a-file-held-by-its-path.md)), and an older kernel's census missed unseen holders ([A29](bug-A29-bound-file-vanishes.md)).

| Option | Verdict |
|---|---|
| Whatever the kernel has is in use | No. One `ls -l` would keep a tree from every purge, until that node was short of memory |
| Search `/proc` | Only where nothing else works. It misses other PID namespaces, and descriptors in flight on a socket |
| **Drop the unused entries, and see what stays** | Chosen. The kernel itself counts the users, and every failure keeps the file |

A1328's entry had held that dropping entries detaches binds. That is true of a notice by name, but `fuse_notify_prune` calls `d_prune_aliases`, which spares every entry in use.

## Before Linux 6.18
There is no such notice. For a file that has lost its names, the helper looks each old name up in vain, and its own names for the file too. A notice by name would be cheaper, but it waits for the directory's lock, and then drops the entry of whatever has been made there meanwhile. So it is used only where no path leads.

To drop a living name detaches what is mounted on it, so a purge there first searches `/proc`. It spares all that the kernel has if the search fails, takes over 3.5 s or may not trace others, and any file that an unseen caller has looked up. Only the rest have their names dropped, and are spared if they stay.

## After an eviction
The two ways are joined: a node stops only for a purged file that the search cannot clear *and* that stays. The second alone would stop it for a mere watch, or for an overlay's cached entry.

**Cost.** A purge drops the cached pages of its candidates, and waits up to 1 s for each node that holds one. On an older kernel it costs a search for each question about files that the kernel has, and a removed file costs each node that knew it a look-up. None of that was measured.
