# No answer detaches a mount

**Problem.** When the kernel drops an entry, it detaches every mount on or beneath it, in every namespace. A container's read-only input is then writable, and nothing says so.
A tester found three ways to that in plain use ([H3201](bug-H3201-a-move-on-a-busy-node-strips-a-bind.md), [H3204](bug-H3204-a-refused-look-up-strips-a-bind.md), [D3207](bug-D3207-removing-a-sealed-tree-strips-a-container.md)).
So this goes through everything after which the kernel drops one. The kernel's side is from earlier entries, from memory of its source, and from runs on Linux 6.1 and 7.3.

| The mount's answer or notice | Now |
|---|---|
| ENOENT or another node id, for a name that a directory has left | It is followed or parked first, also while its move is in doubt. If neither works for 30 s, ENOMEM |
| The same for a removed directory | As on a disk, unless something with mounts has left it alive. Then it is parked |
| The same for a file | It follows, or the container is refused it ([H1415](bug-H1415-a-rename-elsewhere-strips-a-files-bind.md)) |
| EACCES for a squashed root, or a user with capabilities | Given at the directory's check, which drops nothing |
| Any other error of a look-up, and a stranger's ENOENT for `.snap` | ENOMEM where something is mounted |
| EIO from a mount that has stopped | Unchanged. Nothing can be read or written there any more |
| ENOENT for a removal or a rename | ESTALE where something is mounted, and the second walk follows the move |
| The notices for a removed sealed tree | None while something is mounted inside |
| The notices for a removed directory, and for files that expire | They searched for mounts already |
| The notice that takes a lent name back, if the helper has no path to it | From Linux 6.2 on it drops nothing. On an older kernel it is not sent while something is mounted there ([H3214](bug-H3214-a-recall-by-notice-detaches-mounts.md)) |

**Why ENOMEM.** Only EINTR and ENOMEM leave the entry alone on an old kernel. Programs repeat a call after EINTR, so a lasting cause, such as damage or a stranger's rights, would have them spin.
To answer with the old node id would let the caller through. ENOMEM is the wrong word, but the call was to fail anyway. Linux 7.3 keeps its entry after EACCES, so the true error would do there. The mount cannot ask which kind of kernel it has, and a guess by its version could cost a bind, so all get the same.

**A removed tree.** Notices that prune only unused entries need Linux 6.18. To spare just the names that lead to mounts leaves a race with each further mount that the container makes. A container keeps the tree anyway, so nothing is dropped until it has gone.

**H1415, again.** A rename of a bound file, with the removal of a link that this node has not seen, leaves the same rows as a removal of the bound name. [487](487-refusing-what-cannot-be-kept.md) refused neither, and so let the container write its input in the first.
Now both are refused. The price is [C1419](bug-C1419-a-container-loses-a-files-other-name.md)'s wrong EROFS, for a container that writes to another name of a file which it has bound read-only.
