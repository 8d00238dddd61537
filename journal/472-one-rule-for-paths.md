# 472. One rule for paths

**The problem.** `rankfs fs rm -r results`, typed in a subdirectory of a mount, removed `/results` ([A2361](bug-A2361-a-relative-path-removes-another-tree.md)). `fs` read every path from the root, five commands refused `.`, `quota set` refused all relative ones, and `seal` went by the working directory.

## Options
| | Why not, or why |
|---|---|
| Refuse all that does not begin with `/` | `rankfs du /mnt/lab` would still be an error, and `rm -r /scratch/x` could still hit the wrong one of two trees |
| Strip the mount point, by the table of mounts | The table shows neither `root=` nor a snapshot. Links, binds and a mount on top of another would each need code |
| **Let the kernel resolve it, and ask the mount where it has led** | Chosen. The mount gives its cluster, the inode and its path. The command checks that this path still leads to that inode |

## When is a path ambiguous?
The first idea was "if both places exist". That is wrong for `rm -f`: if the one that was meant has gone already, the other is removed. So the test is on the names by which the path *enters* the mount. If the file system has those too, and the two ways do not meet in one directory, it is refused whatever lies below.
A site that mounts `root=/scratch` on `/scratch` notices nothing. `:/x` always starts at the root, as in `host:/x`.

## Traps
- `.`, `..` and a mount point resolve to a plain path, which `rm -r` would have emptied. They keep a final `/.`.
- A link in a mount with an absolute target means this machine's root, and a client's own walk would take the file system's. So all links are followed locally, with the same distrust of users' links as before.
- The walk runs off the client's thread. The mount may have to wait for this very client to give up a name that it has just made.
- `find` below a path in a mount prints paths that begin as typed. Paths from the root would have sent `xargs rm` to the local disk.

## Cost
A command with an absolute path looks at that path on its own machine, if any rankfs is mounted there. A hung NFS mount of the same name then hangs it, unless it is written with `:/`.
